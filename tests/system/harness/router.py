"""What every BGP speaker in a test has, whatever its make."""

from .network import Network

AsPath = tuple[int, ...]


class Router:
    def __init__(self, network: Network, asn: int) -> None:
        self.host = network.host()
        self.asn = asn
        self.address = self.host.ipv4
        self.id = self.host.ipv4


def ip_version(prefix: str) -> int:
    return 6 if ":" in prefix else 4
