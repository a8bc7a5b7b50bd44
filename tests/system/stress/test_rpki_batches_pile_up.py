"""Promise 3: 60 s after a cache's last change, routes are judged by its records."""

import time

import pytest

from harness import tables
from harness.crowd import Cache, roa
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

RECORDS, CHANGES = 4_000_000, 120_000


def publish(network: Network, one_by_one: bool) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "rpki"})
    kestrel.more_config = "[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}\n" + Cache.CONFIG
    cache = Cache(kestrel, b"".join(roa(tables.prefix(n), 24, 7) for n in range(1, RECORDS)))
    start_with(kestrel, feed)
    feed.announce(tables.prefix(0))
    wait_equal(lambda: kestrel.summary()["routes"], 1)

    changes = [roa(tables.prefix(RECORDS + n), 24, 8) for n in range(CHANGES)]
    for change in changes if one_by_one else [b"".join(changes)]:
        cache.add(change)
        time.sleep(0.0004)
    cache.add(roa(tables.prefix(0), 24, 8))
    began = time.monotonic()
    try:
        wait_equal(lambda: kestrel.summary()["routes"], 0, 60)
    finally:
        print(f"{time.monotonic() - began:.1f} s", kestrel.query("show", "rpki"))
        kestrel.kill()


def test_rpki_batches_pile_up(network: Network) -> None:
    publish(network, one_by_one=True)
