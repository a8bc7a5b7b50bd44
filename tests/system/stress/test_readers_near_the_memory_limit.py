"""limits.md: a scrape or a `watch` that does not fit costs only itself."""

import pytest

from harness import tables
from harness.control import RawClient
from harness.kestrel import Kestrel
from harness.metrics import fetch
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

MIB = 1 << 20
MARGIN = 8 * MIB


def test_a_scrape_that_does_not_fit_gets_503(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.neighbors = [{"address": f"10.9.{n >> 8}.{n & 255}", "asn": 64501, "enabled": False,
                          "relationship": "peer", "name": f"n{n:060}"} for n in range(1, 4000)]
    kestrel.more_config = '[metrics]\nlisten = "127.0.0.1:9179"\n'
    kestrel.start()

    kestrel.leave_memory(MARGIN // 4)
    assert fetch(kestrel.host, 9179) == (503, "There is not enough memory for it.\n")

    kestrel.leave_memory(16 * MARGIN)
    status, text = fetch(kestrel.host, 9179)
    assert status == 200 and text.count("\nkestrel_neighbor_up{") == len(kestrel.neighbors)


@pytest.mark.parametrize(("room", "outcomes"), [
    pytest.param(MARGIN * 9 // 8, {True}, id="short"),
    pytest.param(MARGIN * 11 // 8, {True, False}, id="barely enough"),
    pytest.param(4 * MARGIN, {False}, id="control")])
def test_a_stalled_watch_is_dropped_before_a_session(network: Network, room: int,
                                                     outcomes: set[bool]) -> None:
    routes = range(300_000)
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, feed)

    def send(version: int) -> None:
        feed.send(tables.announcements(feed, routes, per_set=900, version=version))
        wait_equal(lambda: [path[-1] for path in
                            kestrel.paths("route", tables.prefix(routes[-1])).values()], [version])

    feed.send(tables.announcements(feed, routes, per_set=900))
    wait_equal(lambda: kestrel.summary()["routes"], len(routes))
    stalled = RawClient.asking(kestrel, "watch")
    next(stalled.records())
    kestrel.leave_memory(room)
    send(2)

    is_dropped = "a reader fell too far behind" in kestrel.log()
    assert is_dropped in outcomes
    kestrel.assert_never_reset(feed)
    if is_dropped:
        assert sum(map(len, stalled.output())) < MIB
        assert stalled.ending == (b"E", "the watch fell too far behind, and missed changes")
