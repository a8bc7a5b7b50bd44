"""Bug 866: a drain stores a tagged copy of each route, which counts as its neighbor's growth."""

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIXES = 900_000


@pytest.mark.memory
@pytest.mark.heavy
@pytest.mark.parametrize("room_in_mib", [pytest.param(4, marks=known_race("bug 866")), 100])
def test_a_drain_keeps_its_session(network: Network, room_in_mib: int) -> None:
    kestrel = Kestrel(network, hold_time=90)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    provider.send(tables.announcements(provider, range(PREFIXES), 1))
    wait_equal(lambda: kestrel.neighbor(provider)["received"], PREFIXES)
    kestrel.wait_settled()
    kestrel.leave_memory(room_in_mib << 20, before_margin=True)
    kestrel.assert_never_reset(provider)
    kestrel.attempt("drain", provider.address, "--keep", "--wait", "1")
    kestrel.wait_settled()
    flaps = kestrel.neighbor(provider)["flaps"]
    with symptom():
        assert flaps == 0
