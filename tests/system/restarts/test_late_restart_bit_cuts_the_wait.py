"""A router whose table is complete again does not keep a starting neighbor from awaiting it."""

import time

import pytest

from harness import tables, wire
from harness.border import end_table
from harness.graceful import GracefulSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import start_with
from harness.waiting import wait_for

COUNT = 20_000


@pytest.mark.parametrize("key", [True, False], ids=["trigger", "_control"])
def test_late_restart_bit_cuts_the_wait(network: Network, key: bool) -> None:
    first = Kestrel(network, 64500, originate=[tables.prefix(n) for n in range(COUNT)])
    second = Kestrel(network, 64501)
    first.add_neighbor(second, "customer")
    first.host.run("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "200kbit",
                   "burst", "2000", "latency", "2s")
    second.add_neighbor(first, "provider")
    upstream = GracefulSpeaker(network, 64502, first, "provider",
                               **({"graceful_restart": True} if key else {}))
    customer = GracefulSpeaker(network, 64503, second, "customer", graceful_restart=True)
    start_with(first, upstream)
    end_table(upstream)
    time.sleep(33)
    wait_for(upstream.has_end_of_rib, "the first router's start to end")
    first.wait_settled()
    start_with(second, customer)
    end_table(customer)
    wait_for(customer.has_end_of_rib, "the second router's table")
    updates = customer.session.updates
    assert sum(len(it.announced) for it in updates[:updates.index(wire.Update())]) == COUNT
