"""Two providers of a silent customer keep its routes, also if they peer through a route server.

    customer = left, right - route server - member - observer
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


def withdrawals(network: Network, by_server: bool, size: int, round_trip: float, hold_time: int,
                silence: float, counted_from: float = 0) -> int:
    left, right, member, server = (Kestrel(network, asn) for asn in (64501, 64502, 64503, 64510))
    for client in (left, right, member):
        server.add_neighbor(client, "route-server-client")
        client.add_neighbor(server, "route-server")
    if not by_server:  # they peer directly, and take none of each other's routes from the server
        for one, other in ((left, right), (right, left)):
            one.add_neighbor(other, "peer")
            one.neighbors[0]["import"] = "none"
            one.more_config = '[[policy.none]]\nthen = "reject"\n'
    if round_trip and by_server:
        LongLine(left.host, server.host, round_trip)
        server.host.ip("link set line name first-line")
        LongLine(right.host, server.host, round_trip)
    elif round_trip:
        LongLine(left.host, right.host, 2 * round_trip)
    customer = Speaker(network, 64505)
    observer = Speaker(network, 64506).attach(member, "customer")
    for provider in (left, right):
        customer.attach(provider, "customer", hold_time=hold_time)
        provider.start()
    start_with(member, observer)
    server.start()
    server.wait_established(left, right, member)
    if not by_server:
        left.wait_established(right)
    sessions = []
    for provider in (left, right):
        customer.connect(provider)
        sessions.append(customer.session)
    table = tables.announcements(customer, range(size))
    for session in sessions:
        session.connection.send(table)
    wait_equal(lambda: len(observer.session.routes), size)
    time.sleep(2)

    with dropping(customer.host, ""):
        time.sleep(counted_from)
        first = len(observer.session.updates) if counted_from else 0
        time.sleep(silence - counted_from)
        count = sum(len(update.withdrawn) for update in observer.session.updates[first:])
        for provider in (left, right):
            provider.assert_never_reset(customer, server)
            assert provider.neighbor(customer)["suspicions"] == 1
    return count


def test_a_distant_server(network: Network) -> None:
    assert withdrawals(network, True, 100, 0.06, hold_time=90, silence=15) == 0


@pytest.mark.heavy
def test_they_come_to_rest(network: Network) -> None:
    assert withdrawals(network, True, 100, 0.06, hold_time=90, silence=75, counted_from=65) == 0


@pytest.mark.heavy
def test_a_large_table(network: Network) -> None:
    assert withdrawals(network, True, 100_000, 0, hold_time=9, silence=5) == 0


def test_control_direct_peers(network: Network) -> None:
    assert withdrawals(network, False, 100, 0.06, hold_time=90, silence=15) == 0


@pytest.mark.heavy
def test_control_direct_peers_and_no_delay(network: Network) -> None:
    assert withdrawals(network, False, 100_000, 0, hold_time=9, silence=5) == 0
