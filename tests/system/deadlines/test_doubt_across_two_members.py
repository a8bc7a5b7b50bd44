"""Two providers that peer keep a silent customer's routes, also if they peer on other routers.

    customer - left_edge - left_core - right_core - right_edge - customer
                              \\           /
                                upstream - observer
"""

import time

import pytest

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


def withdrawals(network: Network, routers: int, size: int, round_trip: float) -> int:
    """Each provider has one router or two. The hold time is the default, and no session ends."""
    left, right = providers = [[Kestrel(network, asn) for _ in range(routers)]
                               for asn in (64501, 64502)]
    upstream = Kestrel(network, 64503)
    customer = Speaker(network, 64505)
    observer = Speaker(network, 64506).attach(upstream, "customer")
    left[-1].add_neighbor(right[-1], "peer")
    right[-1].add_neighbor(left[-1], "peer")
    if round_trip:
        LongLine(left[-1].host, right[-1].host, round_trip)
    for provider in providers:
        edge, core = provider[0], provider[-1]
        customer.attach(edge, "customer")
        core.add_neighbor(upstream, "peer")
        upstream.add_neighbor(core, "peer")
        if edge is not core:
            edge.add_neighbor(core, None)
            core.add_neighbor(edge, None)
    for router in left + right:
        router.start()
    start_with(upstream, observer)
    left[-1].wait_established(right[-1], upstream, *left[:-1])
    right[-1].wait_established(upstream, *right[:-1])
    sessions = []
    for provider in providers:
        customer.connect(provider[0])
        sessions.append(customer.session)
    table = tables.announcements(customer, range(size))
    for session in sessions:
        session.connection.send(table)
    wait_equal(lambda: len(observer.session.routes), size)

    for _ in range(2):
        time.sleep(4)
        with dropping(customer.host, ""):
            time.sleep(3)
    time.sleep(4)
    for provider in providers:
        provider[0].assert_never_reset(customer)
        assert provider[0].neighbor(customer)["suspicions"] == 2
    return sum(len(update.withdrawn) for update in observer.session.updates)


@pytest.mark.heavy
def test_a_large_table(network: Network) -> None:
    assert withdrawals(network, 2, 100_000, 0) == 0


def test_distant_peers(network: Network) -> None:
    assert withdrawals(network, 2, 1, 0.08) == 0


@pytest.mark.heavy
def test_control_one_router_each_large_table(network: Network) -> None:
    assert withdrawals(network, 1, 100_000, 0) == 0


def test_control_one_router_each_distant_peers(network: Network) -> None:
    assert withdrawals(network, 1, 1, 0.08) == 0
