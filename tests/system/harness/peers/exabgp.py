import json

from ..router import AsPath, ip_version
from .peer import Peer

# ExaBGP has no table: it takes commands from a child's output, and tells it what arrives.
RELAY = """#!/bin/sh
cd "$(dirname "$0")"
tail -n +1 -f commands &
cat 3>&1 >received
"""
SETTINGS = {"exabgp.daemon.user": "root", "exabgp.daemon.drop": "false", "exabgp.api.cli": "false",
            "exabgp.api.ack": "false", "exabgp.log.destination": "stdout"}


class ExaBgp(Peer):
    families = "ipv4 unicast; ipv6 unicast;"

    def _launch(self) -> None:
        self.host.write("commands", "")
        self.host.write("received", "")
        relay = self.host.write("relay", RELAY)
        relay.chmod(0o700)
        config = self.host.write("exabgp.conf", f"""
            process relay {{
                run {relay};
                encoder json;
            }}
            neighbor {self.neighbor_address} {{
                router-id {self.id};
                local-address {self.address};
                local-as {self.asn};
                peer-as {self.neighbor.asn};
                family {{ {self.families} }}
                api {{ processes [ relay ]; receive {{ parsed; update; }} }}
                {self.options}
            }}""")
        self.host.start(["exabgp", config], SETTINGS)

    def _change(self, verb: str, prefix: str) -> None:
        next_hop = self.host.address(ip_version(prefix))
        with (self.host.folder / "commands").open("a") as commands:
            print(f"{verb} route {prefix} next-hop {next_hop}", file=commands)

    def announce(self, prefix: str) -> None:
        self._change("announce", prefix)

    def withdraw(self, prefix: str) -> None:
        self._change("withdraw", prefix)

    def routes(self) -> dict[str, AsPath]:
        routes: dict[str, AsPath] = {}
        for line in (self.host.folder / "received").read_text().split("\n")[:-1]:
            update = json.loads(line).get("neighbor", {}).get("message", {}).get("update", {})
            for entries in update.get("withdraw", {}).values():
                for entry in entries:
                    routes.pop(entry["nlri"], None)
            for by_next_hop in update.get("announce", {}).values():
                path = tuple(update["attribute"].get("as-path", ()))
                routes |= {entry["nlri"]: path
                           for entries in by_next_hop.values() for entry in entries}
        return routes
