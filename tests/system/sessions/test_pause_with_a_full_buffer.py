"""A neighbor that keeps sending small UPDATEs while the daemon is paused keeps its session."""

import contextlib
import signal
import threading
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


@pytest.mark.parametrize("updates_at_once", [1, 3, 10])
def test_pause_with_a_full_buffer(network: Network, updates_at_once: int) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feed)
    feed.send(tables.announcements(feed, range(200_000)))
    kestrel.wait_settled()
    updates = tables.announcements(feed, range(updates_at_once), 1)

    def talk() -> None:
        with contextlib.suppress(OSError):
            while not feed.session.ended.wait(0.0002):
                feed.send(updates)

    kestrel.process.send_signal(signal.SIGSTOP)
    threading.Thread(target=talk, daemon=True).start()
    time.sleep(8)
    kestrel.process.send_signal(signal.SIGCONT)
    time.sleep(8)
    kestrel.assert_never_reset(feed)
