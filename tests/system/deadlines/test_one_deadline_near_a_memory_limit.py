"""Behind a stalled kernel, a customer keeps a backup that works, whatever a slower one holds."""

import time

import pytest

from harness import tables
from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal

DEADLINE = 9 + 5
FILLER = range(3000)


@pytest.mark.memory
@pytest.mark.parametrize("is_short", [
    pytest.param(True, id="trigger", marks=known_bug("bug 792")),
    pytest.param(False, id="control")])
def test_a_working_backup_stays(network: Network, is_short: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]"
    lost, backup, better = (Speaker(network, 64501 + n).attach(kestrel, "provider")
                            for n in range(3))
    quick = Speaker(network, 64510).attach(kestrel, "customer")
    late = Speaker(network, 64511, hold_time=90).attach(kestrel, "customer", hold_time=90)
    late.receive_buffer = 16384
    start_with(kestrel, lost, backup, better, quick, late)
    lost.announce(PREFIX, path=(lost.asn, 7))
    backup.announce(PREFIX, path=(backup.asn, 8, 7))
    for speaker in lost, backup, better, quick, late:
        end_table(speaker)
    wait_equal(late.routes, {PREFIX: (64500, lost.asn, 7)})
    late.reading.clear()
    backup.send(tables.announcements(backup, FILLER, per_set=1))
    wait_equal(lambda: len(quick.session.routes), len(FILLER) + 1)
    if is_short:
        kestrel.leave_memory(-1 << 20, before_margin=True)

    lost.withdraw(PREFIX)
    wait_equal(lambda: quick.routes().get(PREFIX), (64500, backup.asn, 8, 7))
    with frozen_thread(kestrel.process.pid, "kernel"):
        better.announce(PREFIX)
        wait_equal(lambda: kestrel.neighbor(better)["received"], 1)
        late.reading.set()
        time.sleep(DEADLINE)
        held = quick.routes().get(PREFIX)
        late.wait_withdrawn(PREFIX)
    wait_equal(lambda: quick.routes().get(PREFIX), (64500, better.asn))
    with symptom():
        assert held == (64500, backup.asn, 8, 7)
