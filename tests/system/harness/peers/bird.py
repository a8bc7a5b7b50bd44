import re
from pathlib import Path

from ..network import Network
from ..router import AsPath, ip_version
from ..waiting import wait_for
from .peer import Peer, parse_path


class Bird(Peer):
    def __init__(self, network: Network, asn: int, transport: int = 4, options: str = "") -> None:
        super().__init__(network, asn, transport, options)
        self._originated: dict[str, str] = {}

    def _launch(self) -> None:
        self.host.start(["bird", "-f", "-c", self._write_config(), "-s", "control"])
        wait_for((self.host.folder / "control").exists, "BIRD to start")

    def _write_config(self) -> Path:
        statics = channels = ""
        for version in (4, 6):
            routes = "".join(f"route {prefix} blackhole {{ {actions} }};\n"
                             for prefix, actions in self._originated.items()
                             if ip_version(prefix) == version)
            statics += f"protocol static own{version} {{ ipv{version}; {routes} }}\n"
            if self.writes_kernel:
                statics += (f"protocol kernel {{ ipv{version} {{ "
                            "export where source = RTS_BGP; }; }\n")
            channels += (f"ipv{version} {{ import all; export all; "
                         f"next hop address {self.host.address(version)}; }};\n")
        return self.host.write("bird.conf", f"""
            log stderr all;
            router id {self.id};
            protocol device {{}}
            {"protocol bfd {}" if "bfd on" in self.options else ""}
            {statics}
            protocol bgp session {{
                local {self.address} as {self.asn};
                neighbor {self.neighbor_address} as {self.neighbor.asn};
                direct; connect delay time 1; connect retry time 2; error wait time 1, 2;
                {self.options}
                {channels}
            }}""")

    def command(self, text: str) -> str:
        return self.host.run("birdc", "-s", self.host.folder / "control", text)

    def _reconfigure(self) -> None:
        self._write_config()
        answer = self.command("configure")
        assert "Reconfigur" in answer, answer

    def announce(self, prefix: str, actions: str = "") -> None:
        """`actions` are filter statements that set the route's attributes."""
        self._originated[prefix] = actions
        self._reconfigure()

    def withdraw(self, prefix: str) -> None:
        del self._originated[prefix]
        self._reconfigure()

    def attributes(self) -> dict[str, dict[str, str]]:
        """For each prefix, BIRD's text for each of its BGP attributes."""
        listing = self.command("show route all protocol session")
        return {route.split()[0]: dict(re.findall(r"BGP\.([^:]+): *(.*)", route))
                for route in re.split(r"\n(?=\S+/\d+ )", listing)[1:]}

    def routes(self) -> dict[str, AsPath]:
        return {prefix: parse_path(attributes["as_path"])
                for prefix, attributes in self.attributes().items()}
