"""A cache's records, far within the limit of 8,000,000, must cost no healthy session."""

import time

from harness import tables
from harness.crowd import Cache, roa
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

RECORDS, ROUTES = 100_000, 65_536


def add_records(network: Network, records: bytes) -> None:
    kestrel, peer = Kestrel(network), Kestrel(network, 64502)
    feed = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "rpki"})
    kestrel.add_neighbor(peer, "peer")
    peer.add_neighbor(kestrel, "peer")
    kestrel.more_config = "[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}\n" + Cache.CONFIG
    cache = Cache(kestrel, roa("100.0.0.0/8", 8, 1))
    peer.start()
    start_with(kestrel, feed)
    kestrel.wait_established(peer)
    feed.send(tables.announcements(feed, range(ROUTES)))  # all within 1.0.0.0/8
    wait_equal(lambda: kestrel.neighbor(feed)["accepted"], ROUTES)

    cache.add(records)
    began = time.monotonic()
    wait_equal(lambda: kestrel.query("--patience", "200", "show", "summary")[0]["routes"], 0, 200)
    assert time.monotonic() - began < 9, "it was gone for a hold time"

    time.sleep(1)
    peer.assert_never_reset(kestrel)


def test_records_of_one_prefix_stall(network: Network) -> None:
    add_records(network, b"".join(roa("1.0.0.0/8", 24, 1000 + n) for n in range(RECORDS)))
