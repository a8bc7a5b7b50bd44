"""A link that delivers every packet stays in use, also when its queue suddenly grows."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.waiting import wait_equal


def suspicions(network: Network, round_trip: float) -> int:
    near, far = Kestrel(network), Kestrel(network, 64501)
    line = LongLine(near.host, far.host, 0.002)
    near.add_neighbor(far, "provider")
    far.add_neighbor(near, "customer")
    near.start()
    far.start()
    wait_equal(lambda: near.neighbor(far)["bfd"], "up")
    time.sleep(1)

    line.round_trip = round_trip
    time.sleep(3)

    near.assert_never_reset(far)
    return int(near.neighbor(far)["suspicions"])


@pytest.mark.xfail(reason="bug 32")
def test_a_queue_that_grows_by_a_second_each_way(network: Network) -> None:
    assert suspicions(network, 2) == 0


@pytest.mark.timed  # a test that is late to carry a packet is a queue too
def test_growing_queue_control(network: Network) -> None:
    assert suspicions(network, 0.04) == 0
