"""A memory limit that is far off costs a slow reader no more messages, and so no more time."""

import contextlib
import random

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

SETS, PER_SET = 15_000, 20
ROUTES = list(range(SETS * PER_SET))


def updates_for_a_new_reader(network: Network, limit: int | str, after_a_leak: bool = False) -> int:
    kestrel = Kestrel(network, hold_time=90)
    best = Speaker(network, 64501).attach(kestrel, "peer")
    backup = Speaker(network, 64502).attach(kestrel, "provider")
    reader = Speaker(network, 64503).attach(kestrel, "customer")
    leaker = Speaker(network, 64504).attach(kestrel, "peer") if after_a_leak else None
    kestrel.start(["prlimit", f"--data={limit}"])
    for speaker, order in ((best, random.Random(1).sample(ROUTES, len(ROUTES))), (backup, ROUTES)):
        speaker.connect(kestrel)
        speaker.send(tables.announcements(speaker, order, PER_SET))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], len(ROUTES))
    if leaker:
        leaker.connect(kestrel)
        with contextlib.suppress(OSError):
            leaker.send(tables.announcements(leaker, range(len(ROUTES), 1_200_000), 1))
        assert leaker.session.ended.wait(60)
        kestrel.ctl("disable", leaker.address)
        kestrel.wait_settled()

    reader.connect(kestrel)

    wait_equal(lambda: len(reader.session.routes), len(ROUTES))
    return len(reader.session.updates)


@pytest.mark.parametrize("limit", [96 << 20, "unlimited"], ids=["trigger", "control"])
def test_a_scattered_set_goes_in_one_update(network: Network, limit: int | str) -> None:
    assert updates_for_a_new_reader(network, limit) < 1.5 * SETS


def test_after_a_leak_has_filled_the_memory(network: Network) -> None:
    assert updates_for_a_new_reader(network, 96 << 20, after_a_leak=True) < 1.5 * SETS


@known_bug("bug 744: a tight limit leaves too little spare heap")
def test_after_a_leak_under_a_tight_limit(network: Network) -> None:
    updates = updates_for_a_new_reader(network, 64 << 20, after_a_leak=True)
    with symptom():
        assert updates < 1.5 * SETS
