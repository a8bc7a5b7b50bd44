import json
import subprocess
from typing import Any

from ..router import AsPath, ip_version
from ..waiting import wait_for
from .frr_suite import start_frr_suite
from .peer import Peer, parse_path


class Frr(Peer):
    def _launch(self) -> None:
        neighbor = f"neighbor {self.neighbor_address}"
        families = "".join(f"""
            address-family ipv{version} unicast
              {neighbor} activate
              {neighbor} route-map own-next-hop-{version} out
            exit-address-family""" for version in (4, 6))
        start_frr_suite(self.host, f"""
            route-map own-next-hop-4 permit 1
              set ip next-hop {self.host.ipv4}
            route-map own-next-hop-6 permit 1
              set ipv6 next-hop global {self.host.ipv6}
            router bgp {self.asn}
              bgp router-id {self.id}
              bgp log-neighbor-changes
              no bgp ebgp-requires-policy
              no bgp network import-check
              {neighbor} remote-as {self.neighbor.asn}
              {neighbor} timers connect 1
              {f"{neighbor} {self.options}" if self.options else ""}
              {families}
            """)
        wait_for(lambda: self.neighbor_address in self._vtysh("show bgp summary").stdout,
                 "FRR to start")

    def _vtysh(self, *lines: str) -> subprocess.CompletedProcess[str]:
        return self.host.attempt("vtysh", "--vty_socket", self.host.folder, "--config_dir",
                                 self.host.folder, "-d", "bgpd", "-c", "\n".join(lines))

    def command(self, *lines: str) -> str:
        result = self._vtysh(*lines)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def query(self, line: str) -> Any:
        return json.loads(self.command(f"{line} json"))

    def _configure_network(self, verb: str, prefix: str) -> None:
        self.command("configure", f"router bgp {self.asn}",
                     f"address-family ipv{ip_version(prefix)} unicast", f"{verb} {prefix}")

    def announce(self, prefix: str) -> None:
        self._configure_network("network", prefix)

    def withdraw(self, prefix: str) -> None:
        self._configure_network("no network", prefix)

    def routes(self) -> dict[str, AsPath]:
        return {prefix: parse_path(route["path"])
                for version in (4, 6)
                for prefix, routes in self.query(f"show bgp ipv{version} unicast")["routes"].items()
                for route in routes
                if route["peerId"] == self.neighbor_address and route.get("valid")}
