"""Promise 3: 60 s after the last change, the table is what the policy picks."""

import contextlib
import random
import threading
import time

import pytest

from harness import tables
from harness.crowd import Cache, Crowd, roa
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

FEEDS, ROUTES = 36, 900_000


def invalidate(network: Network, repeaters: int) -> None:
    kestrel = Kestrel(network)
    crowd = Crowd(network, kestrel)
    for _ in range(FEEDS + repeaters):
        crowd.add("peer", **{"import": "rpki"})
    kestrel.more_config = "[policy]\nrpki = {if.rpki = 'invalid', then = 'reject'}\n" + Cache.CONFIG
    cache = Cache(kestrel, roa("100.0.0.0/8", 8, 1))
    kestrel.start()
    crowd.connect(range(FEEDS + repeaters))
    for n in range(FEEDS):
        per_path = 500 if n else 1
        crowd.send(n, b"".join(crowd.update(n, range(at, at + per_path), 100_000 + at)
                               for at in range(0, ROUTES, per_path)))
    stop = threading.Event()
    network.callback(stop.set)

    def repeat(n: int) -> None:  # the same routes again and again, which change nothing
        indexes = random.sample(range(ROUTES - 1), 200_000)
        lap = b"".join(crowd.update(n, indexes[at:at + 500], 5, 6, 7)
                       for at in range(0, len(indexes), 500))
        with contextlib.suppress(OSError):
            while not stop.is_set():
                crowd.send(n, lap)

    for n in range(FEEDS, FEEDS + repeaters):
        threading.Thread(target=repeat, args=(n,), daemon=True).start()
    wait_equal(lambda: sum(n["accepted"] for n in kestrel.query("show", "neighbors")),
               FEEDS * ROUTES + repeaters * 200_000)
    time.sleep(2)
    changes = kestrel.summary()["changes"]

    cache.add(roa(tables.prefix(ROUTES - 1), 24, 8))
    began = time.monotonic()
    wait_equal(lambda: kestrel.summary()["routes"], ROUTES - 1, 200)
    took = time.monotonic() - began
    print(f"the invalid route left after {took:.1f} s, in",
          kestrel.summary()["changes"] - changes, "changes")
    assert took < 60


def test_repeats_starve_reassessment(network: Network) -> None:
    invalidate(network, repeaters=3)
