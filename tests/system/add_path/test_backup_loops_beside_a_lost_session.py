"""With `send_backup`, packets leave while one iBGP session is down (bug 926).

Three borders stand in a line and form a full mesh between loopbacks. Each has a provider. The right
one's path is the shortest, and the middle one's the longest. The operator disables the
session between the middle and the right border. Every link and every exit still works.

The middle border no longer hears of the best exit, and must take its own provider. If it took the
left border's backup, that one would send the packets back, on their way to the right border.
"""

import itertools

import pytest

from harness.border import INSIDE, PREFIX, end_table
from harness.cable import Cable
from harness.kernel import interface_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for


@pytest.mark.parametrize("sends_backup", [True, False], ids=["trigger", "control"])
def test_packets_leave(network: Network, sends_backup: bool) -> None:
    left, middle, _ = routers = [Kestrel(network) for _ in range(3)]
    cables = [Cable(at + 1, routers[at].host, routers[at + 1].host) for at in range(2)]
    for at, router in enumerate(routers):
        router.more_config = "[fib]\n"
        router.host.ip(f"address add 172.16.0.{at + 1}/32 dev lo")
        router.host.run("sysctl", "-qw", "net.ipv4.ip_forward=1")
    for at, to in itertools.permutations(range(3), 2):
        gateway = cables[at].far.ipv4 if to > at else cables[at - 1].near.ipv4
        routers[at].host.ip(f"route add 172.16.0.{to + 1} via {gateway} metric {10 * abs(to - at)}")
        routers[at].add_neighbor(routers[to], None, address=f"172.16.0.{to + 1}",
                                 local_address=f"172.16.0.{at + 1}", send_backup=sends_backup)
    providers = [Speaker(network, 64501 + at).attach(one, "provider")
                 for at, one in enumerate(routers)]
    for router, provider, length in zip(routers, providers, (2, 3, 1)):
        router.start()
        provider.connect(router)
        provider.announce(PREFIX, path=(provider.asn,) * length)
        end_table(provider)
    for router in routers:
        wait_equal(lambda: router.summary()["established"], 3)

    def ways() -> list[str | None]:
        return [interface_to(router.host, INSIDE) for router in (left, middle)]
    wait_equal(ways, ["cable1", "cable2"])
    wait_equal(lambda: len(middle.query("show", "route", PREFIX)), 3 if sends_backup else 2)

    middle.ctl("disable", "172.16.0.3")
    wait_for(lambda: ways()[1] in ("cable1", "eth0"), "another route at the middle border")
    for router in routers:
        router.wait_settled()
    assert ways() == ["cable1", "eth0"]
