"""10,000 routes over 2,000 next hops of one neighbor, with a backup on another link."""

import time

import pytest

from harness.border import Border, via
from harness.cable import Cable
from harness.kernel import kernel_nexthops
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.timed
@pytest.mark.parametrize("hops", [2000, pytest.param(1, id="control")])
def test_stop_with_many_next_hops(network: Network, hops: int) -> None:
    border = Border(network)
    Cable(1, border.host, border.first.host)
    border.host.ip("route add 172.20.0.0/16 dev cable1")
    border.start()
    prefixes = [f"20.{index >> 8}.{index & 255}.0/24" for index in range(10_000)]
    for index in range(2000):
        some, hop = prefixes[5 * index:5 * index + 5], index % hops
        border.second.announce(*some)
        border.first.announce(*some, more=via(f"172.20.{hop // 250}.{hop % 250 + 1}"))
    wait_equal(lambda: len(border.customer.session.routes), len(prefixes))
    border.kestrel.wait_settled()
    objects, started = len(kernel_nexthops(border.host)), time.monotonic()
    border.kestrel.stop()
    took = time.monotonic() - started
    print(f"STOP: {objects} objects, {took:.1f} s")
    assert took <= 10
