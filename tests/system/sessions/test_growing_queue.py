"""A queue that grows suddenly looks like a cut only if it leaves a silence of 0.9 s."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"


def joined(network: Network, hold_time: int = 90,
           **keys: object) -> tuple[Kestrel, Kestrel, LongLine]:
    near = Kestrel(network, hold_time=hold_time)
    far = Kestrel(network, 64501, hold_time=hold_time, originate=[PREFIX])
    line = LongLine(near.host, far.host, 0.002)
    near.add_neighbor(far, "customer", **keys)
    far.add_neighbor(near, "provider", **keys)
    near.start()
    far.start()
    wait_equal(near.routes, {PREFIX: (64501,)})
    wait_equal(lambda: near.neighbor(far)["bfd"], "up")
    wait_equal(lambda: far.neighbor(near)["bfd"], "up")
    time.sleep(1)
    return near, far, line


@pytest.mark.parametrize("hold_time", [9, 90])
def test_an_only_route_stays_when_the_round_trip_jumps_to_600_ms(network: Network,
                                                                 hold_time: int) -> None:
    near, _, line = joined(network, hold_time)
    line.round_trip = 0.6
    time.sleep(4)
    assert near.summary()["changes"] == 1


def test_a_jump_to_two_seconds_ends_no_session(network: Network) -> None:
    near, far, line = joined(network, hold_time=9)
    line.round_trip = 2
    time.sleep(3)
    wait_equal(near.routes, {PREFIX: (64501,)})
    near.assert_never_reset(far)


def test_a_jump_of_seconds_withdraws_it_until_the_queue_delivers(network: Network) -> None:
    near, far, line = joined(network)
    line.round_trip = 6
    wait_for(lambda: int(near.summary()["changes"]) > 1, "the withdrawal")
    wait_equal(near.routes, {PREFIX: (64501,)})
    near.assert_never_reset(far)


def test_a_longer_bfd_interval_rides_that_out(network: Network) -> None:
    near, far, line = joined(network, bfd_interval_ms=2000)
    line.round_trip = 6
    time.sleep(12)
    assert (near.neighbor(far)["suspicions"], near.summary()["changes"]) == (0, 1)


@pytest.mark.timed  # a test that is late to carry a packet is a queue too
def test_a_jump_to_40_ms_is_no_cause_for_suspicion(network: Network) -> None:
    near, far, line = joined(network, hold_time=9)
    line.round_trip = 0.04
    time.sleep(3)
    near.assert_never_reset(far)
    assert near.neighbor(far)["suspicions"] == 0
