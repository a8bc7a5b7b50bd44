"""Routing does not pause for an upgrade in the last seconds that promise 2 gives a withdrawal.

The observer's socket is full. If it read again during the pause, the withdrawal would come late.
"""

import time

import pytest

from harness import tables
from harness.graceful import GracefulSpeaker, Restart
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import moment_when, wait_equal, wait_for

HOLD_TIME = 9
DEADLINE = HOLD_TIME + 5
LOST = "192.0.2.0/24"
FILLER = range(5000)


@pytest.mark.parametrize("loss", ["once", "twice", "removed", "stale"])
def test_the_pause_waits_for_unsent_withdrawals(network: Network, loss: str) -> None:
    kestrel = Upgradable(network, hold_time=90)
    source = GracefulSpeaker(network, 64501, kestrel, "customer", hold_time=HOLD_TIME)
    source.restart = Restart() if loss == "stale" else None
    filler, observer = (Speaker(network, asn, hold_time=90).attach(kestrel, "customer")
                        for asn in (64502, 64503))
    observer.receive_buffer = 16384
    start_with(kestrel, source, filler, observer)
    source.send_table(LOST)
    observer.wait_route(LOST)
    starting = kestrel.host.folder / "starting"
    kestrel.install_after(takeover=f"touch {starting}")

    source.session.ended.set()  # no more keepalives
    last_heard = time.monotonic()
    source.announce(LOST)
    if loss == "stale":
        source.disconnect()
    observer.reading.clear()
    filler.send(tables.announcements(filler, FILLER, per_set=1))
    wait_equal(lambda: kestrel.neighbor(filler)["received"], len(FILLER))
    moment_when(lambda: kestrel.neighbor(source)["received"] == 0, "the routes to go")
    if loss == "twice":
        source.connect(kestrel)
        kestrel.wait_established(source)
        source.disconnect()
    if loss == "removed":
        kestrel.neighbors.remove(source.keys)
        kestrel.reload()

    kestrel.begin_upgrade()
    paused = moment_when(starting.exists, "the new program to start")
    assert LOST in observer.routes()
    assert paused - last_heard > DEADLINE
    observer.reading.set()
    observer.wait_withdrawn(LOST)
    wait_for(lambda: "upgraded; routing paused" in kestrel.log(), "the upgrade")
