"""After our crash, we call a passive FRR, which makes no calls while it keeps our stale routes."""

import time

import pytest

from harness.border import OTHER, PREFIX
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.frr import Frr
from harness.waiting import wait_for

PROMISE_3 = 60


@pytest.mark.parametrize("form", ["passive", "range"])
def test_passive_restart_strands_frr(network: Network, form: str) -> None:
    kestrel = Kestrel(network, originate=[OTHER], graceful_restart=True)
    kestrel.more_config = "[fib]\n"
    frr = Frr(network, 64501)
    neighbor = kestrel.add_neighbor(frr, "customer", passive=True)
    if form == "range":
        del neighbor["address"], neighbor["passive"]
        neighbor["range"] = "10.0.0.0/24"
    kestrel.start()
    frr.start(kestrel)
    frr.announce(PREFIX)
    wait_for(lambda: PREFIX in kestrel.routes() and OTHER in frr.routes(), "both routes")
    if form == "range":
        wait_for(kestrel.socket.with_suffix(".callers").exists, "the list of callers")

    kestrel.kill()
    time.sleep(3)  # in which FRR's only call fails
    kestrel.start()
    wait_for(lambda: PREFIX in kestrel.routes(), "the session to return", PROMISE_3)
