"""A table that waits unread during a pause of ours has not stood still (bug 763)."""

import signal
import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

LIMIT = 1000


@pytest.mark.parametrize("churn", [0, 500])
def test_pause_lifts_the_quarantine(network: Network, churn: int) -> None:
    """The churn fills the first step in which a read is handled, and so adds no prefix in it."""
    kestrel = Kestrel(network, hold_time=90)
    customer = Speaker(network, 64501, hold_time=90).attach(kestrel, "customer", max_prefixes=LIMIT)
    provider = Speaker(network, 64502, hold_time=90).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.send(tables.announcements(customer, range(LIMIT + 1)))
    assert customer.wait_notification() == wire.Notification(6, 1)
    customer.connect(kestrel)
    customer.send(tables.announcements(customer, range(100)))
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 100)

    time.sleep(1)
    kestrel.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    for index in range(churn):
        customer.announce(tables.prefix(index % 100), path=[64501, 7])
    customer.send(tables.announcements(customer, range(100, 500)))
    time.sleep(30)
    kestrel.process.send_signal(signal.SIGCONT)
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 500)
    assert kestrel.neighbor(customer)["accepted"] == 0
