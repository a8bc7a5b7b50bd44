"""End-of-RIB follows every prefix that had a route all along, also while a peer's routes flap."""

import random
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

COUNT = 5000


def end_of_rib(reader: Speaker) -> int | None:
    return next((index for index, update in enumerate(reader.session.updates.copy())
                 if not update.announced and not update.withdrawn), None)


@pytest.mark.parametrize("flapping", [
    pytest.param(range(300), id="trigger"),
    pytest.param(range(COUNT, COUNT + 300), id="control")])
def test_end_of_rib_follows_the_table(network: Network, flapping: range) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    peer = Speaker(network, 64502).attach(kestrel, "peer")
    reader = Speaker(network, 64503).attach(kestrel, "customer")
    start_with(kestrel, provider, peer)
    provider.send(tables.announcements(provider, range(COUNT)))
    wait_equal(lambda: kestrel.neighbor(provider)["received"], COUNT)
    chance = random.Random(1)

    def flap() -> None:
        peer.send(tables.announcements(peer, chance.sample(flapping, 20))
                  + tables.withdrawals(chance.sample(flapping, 20)))
        time.sleep(0.03)

    for _ in range(30):
        flap()
    reader.connect(kestrel)
    deadline = time.monotonic() + 30
    while (end := end_of_rib(reader)) is None:
        assert time.monotonic() < deadline
        flap()

    before = {prefix for update in reader.session.updates[:end] for prefix in update.announced}
    assert len({tables.prefix(index) for index in range(COUNT)} - before) == 0
