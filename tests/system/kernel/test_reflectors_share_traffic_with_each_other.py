"""With `multipath`, two reflectors that name themselves as next hops send each other no packets.

They have a session with each other, and each has a link to two clients. The links are unnumbered,
or the reflectors export with `set_next_hop = "self"`. The second client still uses both reflectors.
"""

import itertools

import pytest

from harness.cable import Cable
from harness.kernel import interface_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def start_fabric(network: Network, is_numbered: bool, origins: int) -> list[Kestrel]:
    """Returns two clients, of which the first `origins` have the prefix, and the reflectors."""
    routers = [Kestrel(network) for _ in range(4)]
    clients, reflectors = routers[:2], routers[2:]
    links = [*itertools.product(reflectors, clients), (reflectors[0], reflectors[1])]
    for number, (one, other) in enumerate(links, 1):
        cable = Cable(number, one.host, other.host)
        for router, neighbor, end in ((one, other, cable.near), (other, one, cable.far)):
            keys = router.add_neighbor(neighbor, None, address=end.other.ipv4,
                                       reflector_client=neighbor in clients)
            if not is_numbered:
                router.host.ip(f"address flush dev {end.name} scope global")
                del keys["address"]
                keys["interface"] = end.name
            elif router in reflectors:
                keys["export"] = "self"
    for client in clients[:origins]:
        client.settings["originate"] = [PREFIX]
    for router in routers:
        router.host.run("sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
        router.more_config = '[fib]\nmultipath = 8\n[[policy.self]]\nset_next_hop = "self"\n'
        router.start()
    for router in routers:
        wait_equal(lambda: router.summary()["established"], len(router.neighbors))
    for reflector in reflectors:
        wait_equal(lambda: len(reflector.query("show", "route", PREFIX)), origins + 1)
        reflector.ctl("wait", "settled")
    return routers


def wait_for_links(router: Kestrel, count: int) -> None:
    addresses = [f"192.0.2.{last}" for last in range(1, 41)]
    wait_equal(lambda: len({interface_to(router.host, one) for one in addresses} - {None}), count)


def sharing(router: Kestrel) -> int:
    return sum(route.get("shares", False) for route in router.query("explain", PREFIX))


@pytest.mark.parametrize("is_numbered", [False, True], ids=["unnumbered", "next_hop_self"])
def test_reflectors_use_only_the_client(network: Network, is_numbered: bool) -> None:
    _, sender, *reflectors = start_fabric(network, is_numbered, origins=1)
    wait_for_links(sender, 2)
    for reflector in reflectors:
        assert sharing(reflector) == 0
        wait_for_links(reflector, 1)


def test_reflectors_use_both_clients_of_an_anycast_prefix(network: Network) -> None:
    for reflector in start_fabric(network, is_numbered=False, origins=2)[2:]:
        wait_equal(lambda: sharing(reflector), 2)
        wait_for_links(reflector, 2)
