"""With `multipath` and IGP metrics that are all alike, two inner routers send each other packets.

Four Kestrels stand in a line and form a full iBGP mesh between loopbacks: border, inner, inner,
border. Each border has a provider for the prefix. FRR gives all its kernel routes metric 20.
"""

import itertools

from harness.border import PREFIX, end_table
from harness.cable import Cable
from harness.kernel import gateways_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


def gateways_in_use(router: Kestrel) -> set[str | None]:
    """Waits until the kernel has what the router chooses from both exits."""
    wait_equal(lambda: len(router.query("show", "route", PREFIX)), 2)
    routes = router.query("explain", PREFIX)
    count = sum(1 for route in routes if route.get("best") or route.get("shares"))
    wait_equal(lambda: len(set(gateways_to(router.host, PREFIX))), count)
    router.ctl("wait", "settled")
    return set(gateways_to(router.host, PREFIX))


def run(network: Network, multipath: int, link_costs: list[int] | None) -> tuple[bool, bool]:
    """Returns whether each inner router sends packets to the other."""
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
    return (cables[1].far.ipv4 in gateways_in_use(routers[1]),
            cables[1].near.ipv4 in gateways_in_use(routers[2]))


@known_bug("bug 921")
def test_equal_metrics_make_multipath_loop(network: Network) -> None:
    crossings = run(network, multipath=2, link_costs=None)
    with symptom():
        assert not all(crossings)


def test_single_path_control(network: Network) -> None:
    assert not all(run(network, multipath=1, link_costs=None))


def test_true_metrics_control(network: Network) -> None:
    """The first inner router has metric 20 to both borders here too, and is right to use both."""
    assert run(network, multipath=2, link_costs=[20, 10, 10]) == (True, False)
