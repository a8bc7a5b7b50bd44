"""A slow ADD-PATH reader is rid of dead paths in time.

Lowered spares: a reflector with two equal providers loses the first. The withdrawals take 5 s, and
each spare must also be sent again with its real LOCAL_PREF. In the control they were never lowered.

A ninth source: while eight sources have a backlog of replaced routes, another replaces 50.
`PrefixRota` has eight lanes, so those must pass somebody else's backlog. The control has seven.
"""

import time

import pytest

from harness import tables
from harness.add_path import RECEIVE, PathSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

DEADLINE = 9 + 5
TABLE = range(30_000)


def lose_first(network: Network, padding: tuple[int, ...]) -> None:
    kestrel = Kestrel(network, 64500)
    first, spare = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    reader = PathSpeaker(network, 64500, kestrel, None, RECEIVE, reflector_client=True)
    reader.receive_buffer = 16384
    start_with(kestrel, first, spare, reader)
    first.send(tables.announcements(first, TABLE, per_set=2))
    for n in TABLE[::2]:
        spare.announce(*map(tables.prefix, (n, n + 1)), path=(spare.asn, *padding, 100_000 + n, 1))
    wait_equal(lambda: len(reader.session.routes), 2 * len(TABLE))
    kestrel.wait_settled()
    time.sleep(2)
    reader.bytes_per_second = 50_000
    first.disconnect()
    wait_equal(lambda: len(reader.session.routes) - len(TABLE), 0, DEADLINE)


def replace_beside(network: Network, busy: int) -> None:
    kestrel = Kestrel(network, 64500)
    quiet, *others = (Speaker(network, 64501 + n).attach(kestrel, "provider")
                      for n in range(1 + busy))
    reader = PathSpeaker(network, 64600, kestrel, "customer", RECEIVE)
    reader.receive_buffer = 16384
    start_with(kestrel, quiet, *others, reader)
    few = range(200_000, 200_050)
    for version in 1, 2:
        for n, other in enumerate(others):
            other.send(tables.announcements(other, range(n * 12_000, (n + 1) * 12_000), 4, version))
        time.sleep(1)
        quiet.send(tables.announcements(quiet, few, 1, version))
        wait_equal(lambda: len(reader.session.routes), busy * 12_000 + 50)
        reader.bytes_per_second = 50_000
    time.sleep(DEADLINE)
    dead = sum(reader.session.routes[tables.prefix(n) + "#1"].path[-1] == 1 for n in few)
    assert dead == 0


def test_lowered_spares_delay_withdrawals(network: Network) -> None:
    lose_first(network, ())


def test_lowered_spares_delay_withdrawals_control(network: Network) -> None:
    lose_first(network, (7,))


def test_ninth_source_waits(network: Network) -> None:
    replace_beside(network, 8)


def test_ninth_source_waits_control(network: Network) -> None:
    replace_beside(network, 7)
