"""With `send_backup` or ADD-PATH, a dead route's withdrawal passes the backlog of replacements.

A provider with a backup is lost, and then a customer without one.
The slow reader needs one message to be rid of the customer's prefix, and is owed megabytes of
others.
"""

import time

import pytest

from harness import tables
from harness.add_path import RECEIVE, PathSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.heavy

PREFIX = "192.0.2.0/24"
SIZE = 100_000
DEADLINE = 14
KINDS = ["send_backup", "add_path"]


def seconds_to_withdraw(network: Network, kind: str) -> float:
    kestrel = Kestrel(network, 64500)
    first, second = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    customer = Speaker(network, 64503).attach(kestrel, "customer")
    reader = PathSpeaker(network, 64500, kestrel, None, RECEIVE if kind == "add_path" else 0,
                         hold_time=9, send_backup=kind == "send_backup")
    reader.receive_buffer = 16384
    start_with(kestrel, first, second, customer, reader)
    for provider in (first, second):
        provider.send(tables.announcements(provider, range(SIZE), per_set=4))
    wait_equal(lambda: len(reader.session.routes), SIZE)
    customer.announce(PREFIX)
    wait_equal(lambda: len(reader.session.routes), SIZE + 1)
    kestrel.wait_settled()

    reader.bytes_per_second = 40_000
    first.disconnect()
    time.sleep(3)
    customer.disconnect()
    lost = time.monotonic()
    name = PREFIX + ("#1" if kind == "add_path" else "")
    assert name in reader.session.routes
    wait_for(lambda: name not in reader.session.routes, "the withdrawal", 120)
    kestrel.assert_never_reset(reader)
    return time.monotonic() - lost


@pytest.mark.parametrize("kind", KINDS)
def test_withdrawal_waits_behind_replacements(network: Network, kind: str) -> None:
    assert seconds_to_withdraw(network, kind) < DEADLINE


def test_withdrawal_waits_behind_replacements_control(network: Network) -> None:
    assert seconds_to_withdraw(network, "plain") < DEADLINE
