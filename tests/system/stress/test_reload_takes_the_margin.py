"""limits.md: a reload that does not fit is refused. It costs no session, and not the daemon."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES = 200_000


@pytest.mark.parametrize("room_kib", [8_600, 9_500, 11_000, 13_000])
@pytest.mark.parametrize("reloads", [True, False], ids=["reload", "control"])
def test_unchanged_file(network: Network, reloads: bool, room_kib: int) -> None:
    """The provider then adds a little, and the table stays clear of the margin."""
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    provider.send(tables.announcements(provider, range(ROUTES), per_set=6))
    wait_equal(lambda: kestrel.summary()["routes"], ROUTES)
    kestrel.leave_memory(room_kib << 10)
    if reloads:
        print("reload:", kestrel.attempt("reload").stderr)
    time.sleep(1)
    more = (room_kib - 8192) * 8
    for at in range(ROUTES, ROUTES + more, 600):
        if not provider.session.ended.is_set():
            provider.send(tables.announcements(provider, range(at, at + 600), per_set=6))
        time.sleep(0.02)
    time.sleep(1)
    assert kestrel.process.poll() is None, repr(kestrel.log()[-100:])
    assert provider.session.notification is None
