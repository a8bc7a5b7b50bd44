"""BFD's sessions outlast the time in which an upgrade's new program starts."""

import contextlib
import time

from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.upgrades import Upgradable
from harness.waiting import wait_equal


def pair(network: Network) -> tuple[Upgradable, Upgradable]:
    one, other = Upgradable(network, hold_time=90), Upgradable(network, 64501, hold_time=90)
    one.add_neighbor(other, "peer", bfd=True)
    other.add_neighbor(one, "peer", bfd=True)
    one.start()
    other.start()
    one.wait_established(other)
    wait_equal(lambda: one.neighbor(other)["bfd"], "up")
    time.sleep(2)  # until BFD has reached its rate
    return one, other


def test_the_neighbor_asks_for_time_after_our_state_is_saved(network: Network) -> None:
    one, other = pair(network)
    with contextlib.ExitStack() as stack:
        with one.held_at("takeover") as first:
            second = stack.enter_context(other.held_at("takeover"))
        assert b"Upgraded" in first.recv(4096)
        time.sleep(1.3)  # longer than BFD's own 0.9 s
    assert b"Upgraded" in second.recv(4096)
    one.assert_never_reset(other)


@known_bug("bug 669")
def test_a_program_that_takes_over_three_seconds_to_start(network: Network) -> None:
    one, other = pair(network)
    with one.held_at("takeover") as client:
        time.sleep(4.5)
        state = other.neighbor(one)["state"]
    assert b"Upgraded" in client.recv(4096)
    with symptom():
        assert state == "established"
