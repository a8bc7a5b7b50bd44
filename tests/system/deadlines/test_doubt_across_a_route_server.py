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


def withdrawals(network: Network, size: int, round_trip: float, hold_time: int,
                silence: float) -> int:
    left, right, member, server = (Kestrel(network, asn) for asn in (64501, 64502, 64503, 64510))
    for client in (left, right, member):
        server.add_neighbor(client, "route-server-client")
        client.add_neighbor(server, "route-server")
    if round_trip:
        LongLine(left.host, server.host, round_trip)
        server.host.ip("link set line name first-line")
        LongLine(right.host, server.host, round_trip)
    customer = Speaker(network, 64505)
    observer = Speaker(network, 64506).attach(member, "customer")
    for provider in (left, right):
        customer.attach(provider, "customer", hold_time=hold_time)
        provider.start()
    start_with(member, observer)
    server.start()
    server.wait_established(left, right, member)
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
        time.sleep(silence)
        count = sum(len(update.withdrawn) for update in observer.session.updates)
        for provider in (left, right):
            provider.assert_never_reset(customer, server)
            assert provider.neighbor(customer)["suspicions"] == 1
    return count


def test_a_distant_server(network: Network) -> None:
    assert withdrawals(network, 100, 0.06, hold_time=90, silence=15) == 0


@pytest.mark.heavy
def test_a_large_table(network: Network) -> None:
    assert withdrawals(network, 100_000, 0, hold_time=9, silence=5) == 0
