"""A memory limit that is far off costs a slow reader no more messages, and so no more time."""

import random

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

SETS, PER_SET = 15_000, 20
ROUTES = list(range(SETS * PER_SET))


@pytest.mark.parametrize("limit", [96 << 20, "unlimited"], ids=["trigger", "control"])
def test_a_scattered_set_goes_in_one_update(network: Network, limit: int | str) -> None:
    kestrel = Kestrel(network, hold_time=90)
    best = Speaker(network, 64501).attach(kestrel, "peer")
    backup = Speaker(network, 64502).attach(kestrel, "provider")
    reader = Speaker(network, 64503).attach(kestrel, "customer")
    kestrel.start(["prlimit", f"--data={limit}"])
    for speaker, order in ((best, random.Random(1).sample(ROUTES, len(ROUTES))), (backup, ROUTES)):
        speaker.connect(kestrel)
        speaker.send(tables.announcements(speaker, order, PER_SET))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], len(ROUTES))

    reader.connect(kestrel)

    wait_equal(lambda: len(reader.session.routes), len(ROUTES))
    assert len(reader.session.updates) < 1.5 * SETS
