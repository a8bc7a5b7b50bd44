"""Under RLIMIT_DATA, an upgrade with a full set of ROAs is refused until its takeover fits."""

import re
import resource
import time
from pathlib import Path

import pytest

from harness import tables
from harness.network import Network
from harness.scripted_cache import ScriptedCache
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

ROAS = 1_100_000
MIB = 1 << 20


def upgrade_with_ever_more_room(network: Network, first_room: int, step: int) -> None:
    """Each refusal is answered by raising the limit a little."""
    kestrel, cache = Upgradable(network, hold_time=90), ScriptedCache(network)
    kestrel.more_config = (f'[rpki]\ncaches = ["{cache.endpoint}"]\n'
                           '[[policy.rpki]]\nif.rpki = "invalid"\nthen = "reject"\n')
    provider = Speaker(network, 64501).attach(kestrel, "provider", **{"import": "rpki"})
    start_with(kestrel, provider)
    cache.answer(cache.next_query(), ((tables.prefix(n), 24, 1) for n in range(ROAS)))
    provider.send(tables.announcements(provider, range(1000)))
    wait_equal(lambda: len(kestrel.routes()), 1000)
    kestrel.wait_settled()
    status = Path(f"/proc/{kestrel.process.pid}/status").read_text()
    limit = (int(re.findall(r"VmData:\s*(\d+)", status)[0]) << 10) + first_room
    for _ in range(300):
        resource.prlimit(kestrel.process.pid, resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
        time.sleep(1.1)  # it reads its limits each second
        kestrel.summary()
        if "running program carries on" not in kestrel.attempt("upgrade").stderr:
            break
        limit += step
    time.sleep(2)
    assert kestrel.process.poll() is None, kestrel.log()[-300:]
    assert "upgraded; routing paused" in kestrel.log()
    kestrel.assert_never_reset(provider)


@pytest.mark.memory
def test_upgrade_dies_of_its_rpki_records(network: Network, full_size: bool) -> None:
    upgrade_with_ever_more_room(network, 104 * MIB, (2 if full_size else 16) * MIB)
