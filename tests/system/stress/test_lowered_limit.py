"""A memory limit below what the table takes ends the session or the daemon. It never hangs."""

import contextlib
import resource
import signal
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.memory

MIB = 1 << 20
ROUTES = 200_000


def send_more_under(network: Network, limit: int) -> tuple[Kestrel, Speaker]:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feed)
    feed.send(tables.announcements(feed, range(ROUTES), per_set=2))
    wait_equal(lambda: kestrel.neighbor(feed)["received"], ROUTES)
    more = tables.announcements(feed, range(ROUTES, 3 * ROUTES), per_set=2)

    resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit, limit))
    time.sleep(1.5)
    with contextlib.suppress(OSError):
        feed.send(more)

    wait_for(lambda: feed.session.ended.is_set()
             or f'"received":{3 * ROUTES}' in kestrel.attempt("--json", "show", "neighbors").stdout,
             "the routes to be taken or refused")
    return kestrel, feed


def test_a_limit_below_what_the_table_takes(network: Network) -> None:
    kestrel, feed = send_more_under(network, 8 * MIB)
    assert feed.session.ended.is_set()
    # A status of failure has the service restarted.
    wait_for(lambda: kestrel.process.poll() or "(6/8)" in kestrel.log(), "a failure or a Cease")
    assert kestrel.process.poll() in (None, 1, -signal.SIGABRT)
    kestrel.kill()


def test_lowered_limit_control(network: Network) -> None:
    kestrel, feed = send_more_under(network, 512 * MIB)
    time.sleep(1)  # the guard has yet to look at the last routes
    kestrel.assert_never_reset(feed)
