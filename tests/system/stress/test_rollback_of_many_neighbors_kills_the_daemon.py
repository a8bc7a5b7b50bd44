"""Near a memory limit, a reload that removes many neighbors keeps their room for its rollback."""

import contextlib
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

NEIGHBORS = 4000  # 8,000 fail too, and 2,500 pass
STEP = 2000


def send_steps(speaker: Speaker, steps: int) -> int:
    """Returns how many it had sent when its session ended, or all."""
    step = 0
    with contextlib.suppress(OSError):
        while step < steps and not speaker.session.ended.wait(0.02):
            speaker.send(tables.announcements(speaker, range(step * STEP, (step + 1) * STEP), 1))
            step += 1
    speaker.session.ended.wait(0.5)
    return step


@pytest.mark.memory
def test_rollback_of_many_neighbors_kills_the_daemon(network: Network) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.neighbors += [{"address": f"10.1.{n // 250}.{n % 250 + 1}", "asn": 1000 + n,
                           "relationship": "peer"} for n in range(NEIGHBORS)]
    start_with(kestrel, provider)
    kestrel.leave_memory(30 << 20, before_margin=True)
    del kestrel.neighbors[1:]
    kestrel.reload("--confirm", "300")
    steps = send_steps(provider, 5000)
    while provider.session.ended.is_set():  # until it has sent the most that fits
        kestrel.ctl("enable", provider.address)
        provider.connect(kestrel)
        steps = send_steps(provider, steps * 19 // 20)
    kestrel.ctl("rollback")
    time.sleep(3)
    assert kestrel.process.poll() is None, kestrel.log()[-300:]
