"""A small mended table comes into use, even if it gains a prefix now and then (bug 429)."""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


@pytest.mark.parametrize("grows", [True, False], ids=["trigger", "_control"])
def test_mended_table_stays_in_quarantine(network: Network, grows: bool) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=100)
    start_with(kestrel, customer)
    customer.announce(*(f"11.0.{n}.0/24" for n in range(200)))
    assert customer.wait_notification() == wire.Notification(6, 1)
    customer.connect(kestrel)
    customer.announce(*(f"12.0.{n}.0/24" for n in range(10)))
    for n in range(3):
        time.sleep(20)
        if grows:
            customer.announce(f"12.1.{n}.0/24")
    time.sleep(8)
    assert "12.0.0.0/24" in kestrel.routes()
