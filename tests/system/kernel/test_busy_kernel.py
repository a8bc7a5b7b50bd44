"""Linux changes nexthop objects under one lock for the whole machine, which others can hold."""

import time

import pytest

from harness.border import INSIDE, PREFIX, Border
from harness.kernel import gateway_to
from harness.network import Network
from harness.packets import serve, who_answers
from harness.waiting import wait_equal


def keep_the_kernel_busy(network: Network) -> None:
    """In another namespace. Each change of the object has Linux announce all its routes."""
    host = network.host()
    host.ip("nexthop add id 1 via 10.0.0.98 dev eth0",
            *(f"route add {20 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24 nhid 1"
              for index in range(300_000)))
    changes = host.write("changes", "nexthop replace id 1 via 10.0.0.99 dev eth0\n" * 4)
    for _ in range(6):
        host.start(["ip", "-batch", changes])
    time.sleep(0.3)


@pytest.mark.alone
def test_packets_take_the_backup_once_a_busy_kernel_lets_them(network: Network) -> None:
    border = Border(network)
    border.start()
    for name, provider in (("first", border.first), ("second", border.second)):
        serve(provider.host, INSIDE, name)
        provider.announce(PREFIX)
    wait_equal(lambda: len(border.kestrel.query("show", "route", PREFIX)), 2)
    border.kestrel.wait_settled()
    keep_the_kernel_busy(network)
    border.first.disconnect()
    wait_equal(lambda: gateway_to(border.host, INSIDE), border.second.address)
    assert who_answers(border.host, INSIDE) == "second"
