"""A router whose first neighbor is behind some kind of link, in a VRF or outside one."""

from collections.abc import Callable

from .cable import Cable
from .kestrel import Kestrel
from .network import Host, Network
from .packets import serve, who_answers
from .waiting import wait_equal, wait_for

SERVICES = {"203.0.113.1": "203.0.113.0/24", "2001:db8:1::1": "2001:db8:1::/48"}
IN_RED = ["ip", "vrf", "exec", "red"]
# `ip vrf exec` keeps one index for each name, which tests that run side by side therefore share.
INDEXES = {"red": 50, "blue": 51}
LONG_HOLD_TIME = 600  # so that only the carrier or BFD can end a session
BFD = {"bfd": True, "bfd_interval_ms": 1000}  # slow enough for an emulated processor


def veth(host: Host, side: int, _: Host) -> None:
    host.ip("link set cable1 down", "link set cable1 name wan", "address flush dev wan")


class Site:
    """A router with a client behind it. It reaches a service over `wan`, or else by a backup."""

    def __init__(self, network: Network, kind: Callable[[Host, int, Host], None],
                 in_vrf: bool = False) -> None:
        self.router = router = Kestrel(network, hold_time=LONG_HOLD_TIME)
        self.first, self.backup = (Kestrel(network, asn, hold_time=LONG_HOLD_TIME,
                                           originate=list(SERVICES.values()))
                                   for asn in (64501, 64502))
        self.client = network.host()
        self.in_vrf = in_vrf
        for number in (1, 2):
            Cable(number, router.host, self.first.host)
        kind(router.host, 1, self.first.host)
        kind(self.first.host, 2, router.host)
        router.more_config = "[fib]\n"
        if in_vrf:
            router.host.run("sysctl", "-qw", "net.ipv6.conf.all.keep_addr_on_down=1")
            router.host.ip(f"link add red index {INDEXES['red']} up type vrf table 10",
                           "link set eth0 master red", "link set wan master red",
                           "route add unreachable default metric 4278198272 vrf red",
                           "route add unreachable ::/0 metric 4278198272 vrf red")
            router.more_config += "table = 10\n"
        for side, host in enumerate((router.host, self.first.host), 1):
            host.ip("link set wan up", f"address add 172.16.0.{side}/24 dev wan",
                    f"address add fd16::{side}/64 dev wan", f"address add fe80::{side}/64 dev wan")
        self.client.ip(f"route add default via {router.host.ipv4}",
                       f"route add ::/0 via {router.host.ipv6}")
        for address in SERVICES:
            serve(self.first.host, address, "first")
            serve(self.backup.host, address, "backup")
        self.ours = router.add_neighbor(self.first, "peer", address="172.16.0.2", name="first",
                                        **BFD)
        self.theirs = self.first.add_neighbor(router, "peer", address="172.16.0.1", **BFD)
        router.add_neighbor(self.backup, "provider", **BFD)
        self.backup.add_neighbor(router, "customer", **BFD)

    def start(self) -> None:
        self.router.start(IN_RED if self.in_vrf else [])
        self.first.start()
        self.backup.start()
        wait_equal(lambda: [each["bfd"] for each in self.router.query("show", "neighbors")],
                   ["up", "up"])
        self.wait_for_answers_of("first")

    def wait_for_answers_of(self, name: str) -> None:
        for address in SERVICES:
            wait_equal(lambda: who_answers(self.client, address), name)

    def session(self) -> dict[str, object]:
        return self.router.query("show", "neighbor", "first")[0]

    def wait_for_its_end(self, cause: str) -> None:
        wait_for(lambda: self.session()["state"] != "established", "the session to end")
        assert cause in str(self.session()["last_error"])
        self.wait_for_answers_of("backup")
