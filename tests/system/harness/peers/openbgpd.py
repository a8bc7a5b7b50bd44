import json

from ..router import AsPath
from ..waiting import wait_for
from .peer import AS_A_SERVICE, Peer, parse_path


class OpenBgpd(Peer):
    def _launch(self) -> None:
        # Version 7.7 takes its next hop for the session's other family from the first interface.
        self.host.ip("address flush dev lo", f"address add {self.host.ipv4} dev lo",
                     f"address add {self.host.ipv6} dev lo")
        config = self.host.write("bgpd.conf", f"""
            AS {self.asn}
            router-id {self.id}
            socket "{self.host.folder}/control"
            fib-update no
            connect-retry 1
            neighbor {self.neighbor_address} {{
                remote-as {self.neighbor.asn}
                announce IPv4 unicast
                announce IPv6 unicast
                {self.options}
            }}
            allow from any
            allow to any
            """)
        self.host.start([*AS_A_SERVICE, "bgpd", "-d", "-v", "-f", config])
        wait_for(lambda: self.host.log.read_text().count("reconfigured") >= 2, "OpenBGPD to start")

    def command(self, *words: str) -> str:
        return self.host.run("bgpctl", "-s", self.host.folder / "control", *words)

    def announce(self, prefix: str) -> None:
        self.command("network", "add", prefix)

    def withdraw(self, prefix: str) -> None:
        self.command("network", "delete", prefix)

    def _received(self) -> list[dict[str, str]]:
        answer = json.loads(self.command("-j", "show", "rib", "neighbor", self.neighbor_address))
        return list(answer.get("rib", []))

    def routes(self) -> dict[str, AsPath]:
        return {route["prefix"]: parse_path(route["aspath"]) for route in self._received()}

    def copy_to_kernel(self) -> None:
        """Debian builds it without the code that would."""
        self.host.ip(*(f"route replace {route['prefix']} via {route['exit_nexthop']} dev eth0"
                       for route in self._received()))
