"""Rare states in which an upgrade in place was refused, or lost something (journal/upgrade.md)."""

import os
import time

import pytest

from harness import wire
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for


@pytest.mark.parametrize("length", [
    pytest.param(17_000, marks=known_bug("a route is too long to be saved")),
    pytest.param(16_000, id="control")])
def test_a_long_path_of_two_byte_ases_prevents_no_upgrade(network: Network, length: int) -> None:
    kestrel = Upgradable(network)
    old = Speaker(network, 64501, four_byte=False, extended_messages=True)
    start_with(kestrel, old.attach(kestrel, "provider"))
    old.announce("192.0.2.0/24", path=[64501] * length)
    wait_equal(lambda: kestrel.neighbor(old)["received"], 1)

    outcome = kestrel.attempt("upgrade")

    kestrel.assert_never_reset(old)
    with symptom():
        assert "too long to be saved" not in outcome.stderr
    assert outcome.returncode == 0


def pair_with_bfd(network: Network) -> tuple[Upgradable, Kestrel]:
    """The first may not raise a thread's priority."""
    kestrel, other = Upgradable(network, hold_time=90), Kestrel(network, 64501, hold_time=90)
    kestrel.add_neighbor(other, "peer", bfd=True)
    other.add_neighbor(kestrel, "peer", bfd=True)
    kestrel.start(["prlimit", "--nice=0"])
    other.start()
    kestrel.wait_established(other)
    wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
    return kestrel, other


def has_a_thread_above_routing(kestrel: Kestrel) -> bool:
    pid = kestrel.process.pid
    return any(os.getpriority(os.PRIO_PROCESS, int(thread)) < os.getpriority(os.PRIO_PROCESS, pid)
               for thread in os.listdir(f"/proc/{pid}/task"))


@pytest.mark.skipif(os.nice(0) == 19, reason="the routing thread cannot step down")
def test_bfd_keeps_its_priority(network: Network) -> None:
    kestrel, _ = pair_with_bfd(network)
    assert has_a_thread_above_routing(kestrel)
    niceness = os.getpriority(os.PRIO_PROCESS, kestrel.process.pid)
    for _ in range(2):
        kestrel.upgrade()
        kestrel.wait_settled()
        wait_equal(lambda: os.getpriority(os.PRIO_PROCESS, kestrel.process.pid), niceness)
        assert has_a_thread_above_routing(kestrel)


def test_bfd_notices_a_cut_during_an_upgrade_in_its_own_time(network: Network) -> None:
    kestrel, other = pair_with_bfd(network)
    time.sleep(2)  # until BFD has reached its rate
    with kestrel.held_at("takeover") as client:
        network.enter_context(dropping(other.host, "", "output"))
    assert b"Upgraded" in client.recv(4096)
    began = time.monotonic()
    wait_for(lambda: bool(kestrel.neighbor(other)["state"] != "established"), "the session to end")
    assert time.monotonic() - began < 2


def test_a_neighbor_that_is_stuck_in_its_handshake_prevents_no_upgrade(network: Network) -> None:
    kestrel = Upgradable(network, hold_time=90)
    stuck = Speaker(network, 64501, hold_time=90).attach(kestrel, "peer")
    kestrel.start()
    connection = stuck.dial(kestrel)
    connection.expect(wire.OPEN)
    connection.send(stuck.open_message())
    connection.expect(wire.KEEPALIVE)
    kestrel.upgrade()
