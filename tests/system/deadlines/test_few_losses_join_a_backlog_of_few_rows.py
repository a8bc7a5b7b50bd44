"""At a slow reader, a few dead routes pass their source's backlog, however few paths that has."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

DEADLINE = 9 + 5
MANY, FEW = range(100_000), range(100_000, 100_400)


@pytest.mark.parametrize("per_path", [
    pytest.param(5000, id="trigger", marks=known_bug("bug 749")), pytest.param(5, id="control")])
def test_few_losses_pass_a_backlog(network: Network, per_path: int) -> None:
    kestrel = Kestrel(network)
    source, backup = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    reader = Speaker(network, 64504).attach(kestrel, "customer")
    reader.receive_buffer = 16384
    start_with(kestrel, source, backup, reader)
    for speaker, tail in (source, list[int]()), (backup, [9]):
        step = min(per_path, 500)
        speaker.send(b"".join(
            speaker.announcement([tables.prefix(index) for index in range(at, at + step)],
                                 [speaker.asn, *tail, 200_000 + at // per_path])
            for at in MANY[::step]))
        for index in FEW:
            speaker.announce(tables.prefix(index), path=[speaker.asn, *tail, 300_000 + index])
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], FEW.stop)
        wait_equal(lambda: len(reader.session.routes), FEW.stop)
    kestrel.wait_settled()
    reader.bytes_per_second = 16_000

    source.send(tables.withdrawals(MANY))
    time.sleep(3)
    source.send(tables.withdrawals(FEW))
    seen = []
    for _ in range(DEADLINE):
        time.sleep(1)
        held = [reader.session.routes.get(tables.prefix(index)) for index in FEW]
        seen.append(sum(route is not None and source.asn in route.path for route in held))
    reader.bytes_per_second = None
    kestrel.assert_never_reset(source, reader)
    with symptom():
        assert seen[-1] == 0, seen
