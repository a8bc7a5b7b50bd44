"""A distant neighbor that reads promptly is rid of a frozen provider's routes in time."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

DEADLINE = 14


def seconds_until_repaired(network: Network, round_trip: float, count: int, backup: bool) -> float:
    kestrel = Kestrel(network, 64500)
    first = Speaker(network, 64501).attach(kestrel, "provider")
    second = Speaker(network, 64502).attach(kestrel, "provider")
    customer = Speaker(network, 64503).attach(kestrel, "customer")
    LongLine(kestrel.host, customer.host, round_trip)
    for host in kestrel.host, customer.host:
        host.ip("link set line mtu 1500")
    start_with(kestrel, first, second, customer)
    for provider in (first, second) if backup else (first,):
        provider.send(tables.announcements(provider, range(count), per_set=5))
    wait_equal(lambda: len(customer.session.routes), count)
    time.sleep(5)

    first.session.ended.set()  # it sends no more keepalives
    time.sleep(0.6)
    first.announce("192.0.2.0/24")
    began = last = time.monotonic()
    before = seen = len(customer.session.updates)
    while time.monotonic() < began + DEADLINE + 6:
        time.sleep(0.05)
        if seen != len(customer.session.updates):
            seen, last = len(customer.session.updates), time.monotonic()
    kestrel.assert_never_reset(customer)
    assert not any(64501 in path for path in customer.routes().values())
    withdrawn = sum(len(update.withdrawn) for update in customer.session.updates[before:]) - 1
    print(f"{round_trip} s, {count} routes, backup {backup}: done after "
          f"{last - began:.1f} s, with {withdrawn} withdrawals")
    return last - began


@pytest.mark.heavy
@pytest.mark.parametrize("round_trip, count, backup",
                         [(0.4, 150_000, True), (0.6, 50_000, True), (0.7, 200_000, False)])
def test_a_distant_customer(network: Network, round_trip: float, count: int, backup: bool) -> None:
    assert seconds_until_repaired(network, round_trip, count, backup) < DEADLINE


def test_control(network: Network) -> None:
    assert seconds_until_repaired(network, 0.02, 50_000, backup=True) < DEADLINE
