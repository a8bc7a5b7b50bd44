"""A router under test between a traffic source and two providers, each in its own namespace."""

import contextlib
import io
import ipaddress
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.probe import Probe, udp_socket

OWN_ASN = 64500
PREFIXES_PER_ATTRIBUTE_SET = 40
# Both providers offer the first block. Only the primary offers the prefixes of the second, which
# one short prefix of the other provider covers.
BACKED_START = ipaddress.IPv4Address("10.16.0.0")
COVERING = ipaddress.IPv4Network("100.64.0.0/10")


@dataclass(frozen=True)
class Table:
    backed: list[str]
    unbacked: list[str]

    @staticmethod
    def of_size(size: int) -> "Table":
        """A tenth has no backup."""
        def block(start: ipaddress.IPv4Address, count: int) -> list[str]:
            return [str(start + 16 * index) for index in range(count)]
        return Table(block(BACKED_START, size - size // 10),
                     block(COVERING.network_address, size // 10))

    def all(self) -> list[str]:
        return self.backed + self.unbacked


@contextlib.contextmanager
def logs_only_on_failure() -> Iterator[None]:
    logs = io.StringIO()
    try:
        with contextlib.redirect_stdout(logs):
            yield
    except BaseException:
        print(logs.getvalue(), file=sys.stderr)
        raise


def write_prefixes(host: Host, addresses: Sequence[str]) -> Path:
    return host.write("prefixes", "".join(
        f"{address}/28 1:{index // PREFIXES_PER_ATTRIBUTE_SET}\n"
        for index, address in enumerate(addresses)))


def set_sysctl(host: Host, name: str, value: int) -> None:
    with host.entered():
        Path("/proc/sys", *name.split(".")).write_text(str(value))


def kernel_route_count(host: Host) -> int:
    """Counts the host's own few routes too."""
    with host.entered():
        words = Path("/proc/thread-self/net/fib_triestat").read_text().split()
    return int(words[words.index("Prefixes:") + 1])


class Provider:
    """Owns every address that it announces. The first has the lower identifier, and so wins."""

    def __init__(self, network: Network, number: int, router: Host, addresses: Sequence[str],
                 more: Sequence[str] = ()) -> None:
        self.daemon = Kestrel(network, OWN_ASN + number, originate=list(more), hold_time=180)
        host = self.daemon.host
        self.cable = Cable(number, router, host)
        self.address, self.asn = self.cable.far.ipv4, self.daemon.asn
        self.daemon.settings["originate_file"] = str(write_prefixes(host, addresses))
        # Nothing comes back from the router under test, so only it does any table work.
        self.daemon.neighbors.append({"address": self.cable.near.ipv4, "asn": OWN_ASN, "bfd": True,
                                      "relationship": "customer", "passive": True})
        host.ip("route add local 10.0.0.0/8 dev lo", f"route add local {COVERING} dev lo",
                f"route add default via {self.cable.near.ipv4}")
        self.sink = udp_socket(host, 9)


class Testbed:
    def __init__(self, network: Network, router: Host, table: Table) -> None:
        self.router = router
        self.primary = Provider(network, 1, router, table.all())
        self.backup = Provider(network, 2, router, table.backed, [str(COVERING)])
        self.providers = (self.primary, self.backup)
        self.source = network.host()
        self.source.ip(f"route add default via {Cable(3, router, self.source).near.ipv4}")
        self.sender = udp_socket(self.source, 0)
        set_sysctl(router, "net.ipv4.ip_forward", 1)

    def probe(self, addresses: Sequence[str], expected: Provider) -> Probe:
        other = self.backup if expected is self.primary else self.primary
        return Probe(self.source, addresses, [self.sender], [expected.sink], [other.sink])

    def check_all_reach(self, addresses: Sequence[str], expected: Provider) -> None:
        self.probe(addresses, expected).finish()
