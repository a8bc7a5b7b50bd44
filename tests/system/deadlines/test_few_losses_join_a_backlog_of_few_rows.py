"""At a slow reader, a few dead routes pass their source's backlog, however many paths each has."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

DEADLINE = 9 + 5


@pytest.mark.parametrize("earlier, per_earlier_path, later, per_later_path", [
    pytest.param(100_000, 5000, 400, 1, id="trigger"),
    pytest.param(100_000, 5, 400, 1, id="control"),
    pytest.param(5000, 1, 10_000, 5000, id="the later ones share their paths")])
def test_few_losses_pass_a_backlog(network: Network, earlier: int, per_earlier_path: int,
                                   later: int, per_later_path: int) -> None:
    backlog, few = range(earlier), range(earlier, earlier + later)
    kestrel = Kestrel(network)
    source, backup = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    reader = Speaker(network, 64504).attach(kestrel, "customer")
    reader.receive_buffer = 16384
    start_with(kestrel, source, backup, reader)
    for speaker, tail in (source, list[int]()), (backup, [9]):
        for routes, per_path, origin in ((backlog, per_earlier_path, 200_000),
                                         (few, per_later_path, 300_000)):
            step = min(per_path, 500)
            speaker.send(b"".join(
                speaker.announcement([tables.prefix(index) for index in range(at, at + step)],
                                     [speaker.asn, *tail, origin + at // per_path])
                for at in routes[::step]))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], few.stop)
        wait_equal(lambda: len(reader.session.routes), few.stop)
    kestrel.wait_settled()
    reader.bytes_per_second = 16_000

    source.send(tables.withdrawals(backlog))
    time.sleep(3)
    source.send(tables.withdrawals(few))
    seen = []
    for _ in range(DEADLINE):
        time.sleep(1)
        held = [reader.session.routes.get(tables.prefix(index)) for index in few]
        seen.append(sum(route is not None and source.asn in route.path for route in held))
    reader.bytes_per_second = None
    kestrel.assert_never_reset(source, reader)
    assert seen[-1] == 0, seen
