"""Among Kestrels, backups cut no drain short, with ADD-PATH or without catalogs (bug 852).

Two borders have backups, a peer's route and a provider's.
"""

import itertools
import time

import pytest

from harness import wire
from harness.control import start_kestrelctl
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import moment_when, wait_equal

PREFIX = "20.0.0.0/24"
WAIT = 8
GRACEFUL_SHUTDOWN = wire.u16(65535, 0)


class Isp:
    """Without reflectors it is a mesh. The last router has a neighbor of another make."""

    def __init__(self, network: Network, reflector_count: int, add_path: str,
                 **settings: object) -> None:
        routers = [Kestrel(network, 64500, **settings) for _ in range(3 + reflector_count)]
        self.access, peering, transit, *reflectors = routers
        for reflector, client in itertools.product(reflectors, routers[:3]):
            reflector.add_neighbor(client, None, reflector_client=True, add_path=add_path)
            client.add_neighbor(reflector, None, send_backup=True, add_path=add_path)
        for one, other in itertools.permutations(reflectors or routers, 2):
            has_backups = {one, other} == {peering, transit}
            one.add_neighbor(other, None, send_backup=has_backups, add_path=add_path)
        self.customer = customer = Speaker(network, 64501).attach(self.access, "customer")
        peer = Speaker(network, 64502).attach(peering, "peer")
        self.provider = provider = Speaker(network, 64503).attach(transit, "provider")
        self.other_make = Speaker(network, 64500).attach(routers[-1], None,
                                                         reflector_client=bool(reflectors))
        attached: list[list[Speaker]] = [[customer], [peer], [provider], [], []]
        attached[len(routers) - 1].append(self.other_make)
        for router, speakers in zip(routers, attached):
            router.more_config = "[fib]\n"
            start_with(router, *speakers)
        for router in routers:
            wait_equal(lambda: router.summary()["established"], len(router.neighbors))
        customer.announce(PREFIX)
        provider.wait_route(PREFIX)
        peer.announce(PREFIX, path=(peer.asn, customer.asn))
        provider.announce(PREFIX, path=(provider.asn, 64510, customer.asn))
        for holder in reflectors or [transit]:
            wait_equal(lambda: {one["as_path"][0] for one in holder.query("show", "route", PREFIX)},
                       {customer.asn, peer.asn, provider.asn})
        for router in routers:
            router.wait_settled()

    def drain(self) -> None:
        self.began = time.monotonic()
        start_kestrelctl(self.access, "drain", self.customer.address, "--wait", str(WAIT))

    def seconds_until_withdrawn(self) -> float:
        withdrawn = moment_when(lambda: PREFIX not in self.provider.routes(), "the withdrawal")
        return withdrawn - self.began


@pytest.mark.parametrize("reflectors", [0, 1, 2])
def test_with_add_path(network: Network, reflectors: int) -> None:
    isp = Isp(network, reflectors, "both")
    isp.drain()
    assert isp.seconds_until_withdrawn() > WAIT - 1


@pytest.mark.parametrize("med", [
    "behind-reflectors",
    pytest.param("standard", marks=known_bug("bug 589: such a Kestrel passes for another make"))])
def test_without_catalogs(network: Network, med: str) -> None:
    isp = Isp(network, 0, "off", route_groups=False, med=med)
    isp.drain()
    seconds = isp.seconds_until_withdrawn()
    with symptom():
        assert seconds > WAIT - 1


@pytest.mark.parametrize("reflectors", [0, 1])
def test_control(network: Network, reflectors: int) -> None:
    isp = Isp(network, reflectors, "off")
    isp.drain()
    assert isp.seconds_until_withdrawn() > WAIT - 1


@pytest.mark.parametrize("reflectors", [0, 1, 2])
def test_a_router_that_has_moved_still_ends_the_wait(network: Network, reflectors: int) -> None:
    """Packets on their way to it must not be sent back."""
    isp = Isp(network, reflectors, "both")
    isp.drain()
    wait_equal(lambda: isp.provider.wait_route(PREFIX).value(wire.COMMUNITIES),
               GRACEFUL_SHUTDOWN)
    isp.other_make.announce(PREFIX, path=(64504, isp.customer.asn))
    assert isp.seconds_until_withdrawn() < WAIT - 1
