import re

from ..network import Network
from ..router import AsPath, ip_version
from .bird_daemon import (QUICK_RETRIES, bird_config, bird_session, birdc, reconfigure_bird,
                          start_bird)
from .peer import Peer, parse_path


class Bird(Peer):
    bfd_options = ""

    def __init__(self, network: Network, asn: int, transport: int = 4, options: str = "") -> None:
        super().__init__(network, asn, transport, options)
        self._originated: dict[str, str] = {}

    def _launch(self) -> None:
        start_bird(self.host, self._config())

    def _config(self) -> str:
        statics = ""
        for version in (4, 6):
            routes = "".join(f"route {prefix} blackhole {{ {actions} }};\n"
                             for prefix, actions in self._originated.items()
                             if ip_version(prefix) == version)
            statics += f"protocol static own{version} {{ ipv{version}; {routes} }}\n"
            if self.writes_kernel:
                statics += (f"protocol kernel {{ ipv{version} {{ "
                            "export where source = RTS_BGP; }; }\n")
        ipv4, ipv6 = (f"import all; export all; next hop address {self.host.address(version)};"
                      for version in (4, 6))
        session = bird_session(self.asn, self.neighbor_address, self.neighbor.asn,
                               f"local {self.address}; direct; {QUICK_RETRIES} {self.options}",
                               ipv4=ipv4, ipv6=ipv6, name="session")
        bfd = f"protocol bfd {{ {self.bfd_options} }}\n" if "bfd on" in self.options else ""
        return bird_config(self.host, bfd + statics + session)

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


class LimitedBird(Bird):
    """It announces nothing, and closes the session at more than 1,300 routes."""

    def _config(self) -> str:
        return super()._config().replace(
            "import all; export all;", "import all; export none; import limit 1300 action disable;")
