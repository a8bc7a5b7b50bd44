"""Behind a queue of a second, a closed session's routes are still withdrawn in time."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

COUNT = 100_000
DEADLINE = 14


def seconds_until_withdrawn(network: Network, round_trip: float) -> float:
    kestrel = Kestrel(network, 64500)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64503).attach(kestrel, "customer")
    line = LongLine(kestrel.host, customer.host, 0.01)
    for host in kestrel.host, customer.host:
        host.ip("link set line mtu 1500")
    start_with(kestrel, provider, customer)
    provider.send(tables.announcements(provider, range(COUNT)))
    wait_equal(lambda: len(customer.session.routes), COUNT)
    for step in range(1, 11):
        line.round_trip = round_trip * step / 10
        time.sleep(0.5)
    time.sleep(3)

    provider.disconnect()
    began = time.monotonic()
    wait_equal(lambda: len(customer.session.routes), 0)
    seconds = time.monotonic() - began
    kestrel.assert_never_reset(customer)
    print(f"queue of {round_trip} s: withdrawn after {seconds:.1f} s")
    return seconds


@pytest.mark.heavy
@pytest.mark.parametrize("round_trip", [1.1, 1.5])
def test_a_long_queue(network: Network, round_trip: float) -> None:
    assert seconds_until_withdrawn(network, round_trip) < DEADLINE


def test_control(network: Network) -> None:
    assert seconds_until_withdrawn(network, 0.1) < DEADLINE
