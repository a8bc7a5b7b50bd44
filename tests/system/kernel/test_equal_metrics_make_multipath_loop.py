"""With `multipath` and IGP metrics that are all alike, two inner routers send each other packets.

Four Kestrels stand in a line and form a full iBGP mesh between loopbacks: border, inner, inner,
border. Each border has a provider for the prefix. FRR gives all its kernel routes metric 20.
"""

import contextlib
import itertools
from collections.abc import Callable

from harness.border import PREFIX, end_table
from harness.cable import Cable
from harness.kernel import gateways_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for


def start(network: Network, multipath: int,
          link_costs: list[int] | None) -> Callable[[], tuple[bool, bool]]:
    """Returns a probe of whether each inner router sends packets to the other."""
    routers = [Kestrel(network) for _ in range(4)]
    cables = [Cable(at + 1, routers[at].host, routers[at + 1].host) for at in range(3)]
    for at, router in enumerate(routers):
        router.more_config = f"[fib]\nmultipath = {multipath}\n"
        router.host.ip(f"address add 172.16.0.{at + 1}/32 dev lo")
        router.host.run("sysctl", "-qw", "net.ipv4.ip_forward=1")
    for at, to in itertools.permutations(range(4), 2):
        gateway = cables[at].far.ipv4 if to > at else cables[at - 1].near.ipv4
        metric = sum(link_costs[min(at, to):max(at, to)]) if link_costs else 20
        routers[at].host.ip(f"route add 172.16.0.{to + 1} via {gateway} metric {metric}")
        routers[at].add_neighbor(routers[to], None, address=f"172.16.0.{to + 1}",
                                 local_address=f"172.16.0.{at + 1}")
    borders = routers[0], routers[3]
    providers = [Speaker(network, 64501 + at).attach(one, "provider")
                 for at, one in enumerate(borders)]
    for router in routers:
        router.start()
    for provider, border in zip(providers, borders):
        provider.connect(border)
        provider.announce(PREFIX)
        end_table(provider)
    for router in routers:
        wait_equal(lambda: router.summary()["established"], len(router.neighbors))
    for router in routers[1:3]:
        wait_equal(lambda: len(router.query("show", "route", PREFIX)), 2)
        wait_for(lambda: gateways_to(router.host, PREFIX), "a kernel route")
        router.wait_settled()
    return lambda: (cables[1].far.ipv4 in gateways_to(routers[1].host, PREFIX),
                    cables[1].near.ipv4 in gateways_to(routers[2].host, PREFIX))


@known_race("bug 921")
def test_equal_metrics_make_multipath_loop(network: Network) -> None:
    crossings = start(network, multipath=2, link_costs=None)
    with contextlib.suppress(AssertionError):
        wait_equal(crossings, (True, True), patience=10)
    with symptom():
        assert not all(crossings())


def test_single_path_control(network: Network) -> None:
    """Both use the first border, which has the lower identifier."""
    wait_equal(start(network, multipath=1, link_costs=None), (False, True))


def test_true_metrics_control(network: Network) -> None:
    """The first inner router has metric 20 to both borders here too, and is right to use both."""
    wait_equal(start(network, multipath=2, link_costs=[20, 10, 10]), (True, False))
