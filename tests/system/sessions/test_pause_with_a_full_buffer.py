"""A neighbor that keeps sending small UPDATEs while the daemon is paused keeps its session."""

import contextlib
import fcntl
import signal
import sys
import termios
import threading
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


def unacknowledged(speaker: Speaker) -> int:
    answer = fcntl.ioctl(speaker.session.connection.tcp, termios.TIOCOUTQ, bytes(4))
    return int.from_bytes(answer, sys.byteorder)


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


def test_what_is_resent_after_the_pause_keeps_no_route_past_the_deadline(
        network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, feed, customer)
    feed.send(tables.announcements(feed, range(20_000)))
    customer.wait_route(tables.prefix(0))
    kestrel.wait_settled()
    updates = tables.announcements(feed, range(10), 1)

    kestrel.process.send_signal(signal.SIGSTOP)
    end_of_pause = time.monotonic() + 8
    while unacknowledged(feed) < 128 << 10:
        feed.send(updates)
        time.sleep(0.0002)
    monkeypatch.setattr(feed.session.connection, "send", lambda _: None)
    time.sleep(max(end_of_pause - time.monotonic(), 0))
    kestrel.process.send_signal(signal.SIGCONT)
    resumed = time.monotonic()
    customer.wait_withdrawn(tables.prefix(0))
    assert time.monotonic() - resumed < 14
