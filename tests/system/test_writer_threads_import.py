"""A collector with enough full feeds that other threads prepare their UPDATEs."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import tables
from harness.control_groups import WITHOUT_A_QUOTA
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import threads_named
from harness.waiting import wait_equal, wait_for

SIZE = 17_000
EARLY = 25


def test_late_feeds_are_stored_whole_and_survive_an_upgrade(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=90)
    feeds = [Speaker(network, 65001 + at).attach(kestrel, "feed") for at in range(EARLY + 4)]
    start_with(kestrel, *feeds, wrapper=WITHOUT_A_QUOTA)

    def counts() -> list[int]:
        return [one["received"] for one in kestrel.query("show", "neighbors")]

    for feed in feeds[:EARLY]:
        feed.send(tables.announcements(feed, range(SIZE), per_set=100))
    wait_equal(counts, [SIZE] * EARLY + [0] * 4)

    def has_writers_after_a_burst() -> bool:
        """They start in a turn that reads from several feeds."""
        kestrel.process.send_signal(signal.SIGSTOP)
        for feed in feeds[EARLY:]:
            feed.send(tables.announcements(feed, range(100), per_set=2))
        kestrel.process.send_signal(signal.SIGCONT)
        wait_equal(counts, [SIZE] * EARLY + [100] * 4)
        return bool(threads_named(kestrel.process.pid, "writer"))

    if len(os.sched_getaffinity(0)) > 1:
        wait_for(has_writers_after_a_burst, "the writers to start")
    late = [tables.announcements(feed, range(SIZE + 10), per_set=2) for feed in feeds[EARLY:]]
    with ThreadPoolExecutor() as senders:
        list(senders.map(Speaker.send, feeds[EARLY:], late))
    wait_equal(counts, [SIZE] * EARLY + [SIZE + 10] * 4)

    shown = kestrel.query("show", "route", tables.prefix(SIZE - 1))
    assert len(shown) == len(feeds)
    assert kestrel.query("upgrade")[0]["upgraded"]
    assert counts() == [SIZE] * EARLY + [SIZE + 10] * 4
