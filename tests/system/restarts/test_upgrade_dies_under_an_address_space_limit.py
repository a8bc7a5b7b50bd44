"""Under RLIMIT_AS, an upgrade is refused until its takeover fits.

The state repeats attributes for each page of prefixes, so it is many times the table here.
"""

import random
import re
import resource
import time
from pathlib import Path

import pytest

from harness import tables, wire
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

PREFIXES, IN_A_SET = 100_000, 30
COMMUNITIES = {wire.COMMUNITIES: wire.u32(*range(70_000, 70_150))}
MIB = 1 << 20


def upgrade_with_ever_more_room(network: Network, first_room: int) -> None:
    """Each refusal is answered by raising the limit a little."""
    kestrel = Upgradable(network, hold_time=90)
    providers = [Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(4)]
    start_with(kestrel, *providers)
    for provider in providers:
        order = [*map(tables.prefix, random.Random(provider.asn).sample(range(PREFIXES), PREFIXES))]
        for at in range(0, PREFIXES, IN_A_SET):
            provider.announce(*order[at:at + IN_A_SET], path=(provider.asn, 100_000 + at),
                              more=COMMUNITIES)
    wait_equal(lambda: {kestrel.neighbor(one)["received"] for one in providers}, {PREFIXES})
    kestrel.wait_settled()
    status = Path(f"/proc/{kestrel.process.pid}/status").read_text()
    limit = (int(re.findall(r"VmSize:\s*(\d+)", status)[0]) << 10) + first_room
    for _ in range(300):
        resource.prlimit(kestrel.process.pid, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
        answer = kestrel.attempt("upgrade").stderr
        if "running program carries on" not in answer:
            break
        limit += 4 * MIB if "reading the state" in answer else MIB // 2
    time.sleep(2)
    assert kestrel.process.poll() is None, kestrel.log()[-300:]
    assert "upgraded; routing paused" in kestrel.log()
    kestrel.assert_never_reset(*providers)


@pytest.mark.memory
def test_upgrade_dies_under_an_address_space_limit(network: Network) -> None:
    upgrade_with_ever_more_room(network, 70 * MIB)
