"""Bug 864: no KEEPALIVE leaves between an upgrade's exec and the start of the new program."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.upgrades import Upgradable


@pytest.mark.parametrize("hold_time", [pytest.param(3, marks=known_bug("bug 864")), 90])
def test_a_program_that_takes_four_seconds_to_start(network: Network, hold_time: int) -> None:
    one, other = Upgradable(network, hold_time=hold_time), Kestrel(network, 64501, hold_time=90)
    one.add_neighbor(other, "peer", bfd=False)
    other.add_neighbor(one, "peer", bfd=False)
    one.start()
    other.start()
    one.wait_established(other)
    other.wait_established(one)
    with one.held_at("takeover") as client:
        time.sleep(4)
        state = other.neighbor(one)["state"]
    assert client.recv(4096)
    with symptom():
        assert state == "established"
