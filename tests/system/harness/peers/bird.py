import re

from ..network import Network
from ..router import AsPath, ip_version
from .bird_daemon import bird_config, birdc, reconfigure_bird, start_bird
from .peer import Peer, parse_path


class Bird(Peer):
    bfd_options = ""

    def __init__(self, network: Network, asn: int, transport: int = 4, options: str = "") -> None:
        super().__init__(network, asn, transport, options)
        self._originated: dict[str, str] = {}

    def _launch(self) -> None:
        start_bird(self.host, self._config())

    def _config(self) -> str:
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
        return bird_config(self.host, f"""
            {f"protocol bfd {{ {self.bfd_options} }}" if "bfd on" in self.options else ""}
            {statics}
            protocol bgp session {{
                local {self.address} as {self.asn};
                neighbor {self.neighbor_address} as {self.neighbor.asn};
                direct; connect delay time 1; connect retry time 2; error wait time 1, 2;
                {self.options}
                {channels}
            }}""")

    def command(self, text: str) -> str:
        return birdc(self.host, text)

    def announce(self, prefix: str, actions: str = "") -> None:
        """`actions` are filter statements that set the route's attributes."""
        self._originated[prefix] = actions
        reconfigure_bird(self.host, self._config())

    def withdraw(self, prefix: str) -> None:
        del self._originated[prefix]
        reconfigure_bird(self.host, self._config())

    def attributes(self) -> dict[str, dict[str, str]]:
        """For each prefix, BIRD's text for each of its BGP attributes."""
        listing = self.command("show route all protocol session")
        return {route.split()[0]: dict(re.findall(r"BGP\.([^:]+): *(.*)", route))
                for route in re.split(r"\n(?=\S+/\d+ )", listing)[1:]}

    def routes(self) -> dict[str, AsPath]:
        return {prefix: parse_path(attributes["as_path"])
                for prefix, attributes in self.attributes().items()}
