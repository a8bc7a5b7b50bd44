"""`max_prefixes_restart` keeps a neighbor that has passed its limit out for that long."""

import re
import time

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


def pass_the_limit(speaker: Speaker) -> None:
    speaker.announce("192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24")
    assert speaker.wait_notification() == wire.Notification(6, 1)


def test_the_wait_outlasts_reloads_until_an_operator_ends_it(network: Network) -> None:
    kestrel = Kestrel(network)
    peer = Speaker(network, 64501).attach(kestrel, "peer", max_prefixes=1, max_prefixes_restart=900)
    start_with(kestrel, peer)
    pass_the_limit(peer)
    kestrel.neighbors[0].update(max_prefixes=2, hold_time=30)
    kestrel.reload()

    assert peer.dial(kestrel).receive() is None
    assert 600 < kestrel.neighbor(peer)["restart_in_s"] <= 900
    assert re.search(r"neighbor_restart_in_seconds{.*} \d{3}\n", kestrel.ctl("show", "metrics"))
    assert "may return in 900 s" in kestrel.log()

    kestrel.ctl("enable", peer.address)
    peer.connect(kestrel)
    assert kestrel.neighbor(peer)["restart_in_s"] is None


def test_a_new_time_counts_from_when_the_limit_was_passed(network: Network) -> None:
    kestrel, peer = Kestrel(network), Speaker(network, 64501)
    kestrel.neighbors.append({"range": "10.0.0.0/24", "asn": 64501, "relationship": "peer",
                              "max_prefixes": 1, "max_prefixes_restart": 900})
    start_with(kestrel, peer)
    began = time.monotonic()
    pass_the_limit(peer)
    kestrel.neighbors[0]["max_prefixes_restart"] = 5
    kestrel.reload()
    peer.connect(kestrel)
    assert time.monotonic() - began >= 5
