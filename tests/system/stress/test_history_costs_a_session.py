"""Bug 865: near a memory limit, the growth of the route history was charged to a neighbor."""

import contextlib
import random

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = 20_000


@pytest.mark.memory
def test_a_provider_that_only_changes_its_paths_stays(network: Network) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    scattered = random.Random(1).sample(range(PREFIXES), PREFIXES)
    versions = [tables.announcements(provider, scattered, 100, version) for version in (2, 3)]
    provider.send(tables.announcements(provider, range(PREFIXES), 1))
    wait_equal(lambda: kestrel.neighbor(provider)["received"], PREFIXES)
    kestrel.wait_settled()
    kestrel.leave_memory(1 << 20, before_margin=True)
    kestrel.settings["history_kib"] = 8192
    kestrel.reload()
    with contextlib.suppress(OSError):
        for turn in range(400):
            provider.send(versions[turn % 2])
            if provider.session.ended.wait(0.08):
                break
    kestrel.assert_never_reset(provider)
