"""Rare states in which an upgrade in place was refused, or lost something (journal/upgrade.md)."""

import contextlib
import os
import socket
import stat
import time
from pathlib import Path

import pytest

from harness import wire
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import LIBC, Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for


@pytest.mark.parametrize("length", [17_000, pytest.param(16_000, id="control")])
def test_a_long_path_of_two_byte_ases_prevents_no_upgrade(network: Network, length: int) -> None:
    kestrel = Upgradable(network)
    old = Speaker(network, 64501, four_byte=False, extended_messages=True)
    start_with(kestrel, old.attach(kestrel, "provider"))
    old.announce("192.0.2.0/24", "198.51.100.0/24", path=[64501] * length)
    old.announce("2001:db8::/32", path=[64501] * length)
    old.announce("203.0.113.0/24", path=[64501, 0] + [64501] * length)
    wait_equal(lambda: kestrel.neighbor(old)["received"], 4)
    before = kestrel.routes()
    assert len(before) == 3

    kestrel.upgrade()

    kestrel.assert_never_reset(old)
    assert kestrel.routes() == before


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


@known_bug("bug 662, since nothing can send while the new program starts")
def test_the_neighbors_bfd_notices_that_cut_in_its_own_time(network: Network) -> None:
    kestrel, other = pair_with_bfd(network)
    time.sleep(2)
    with kestrel.held_at("takeover"):
        network.enter_context(dropping(kestrel.host, "", "output"))
        time.sleep(1.5)
        state = other.neighbor(kestrel)["state"]
    wait_equal(lambda: "upgraded" in kestrel.log(), True)
    with symptom():
        assert state != "established"


def test_a_neighbor_that_is_stuck_in_its_handshake_prevents_no_upgrade(network: Network) -> None:
    kestrel = Upgradable(network, hold_time=90)
    stuck = Speaker(network, 64501, hold_time=90).attach(kestrel, "peer")
    kestrel.start()
    connection = stuck.dial(kestrel)
    connection.expect(wire.OPEN)
    connection.send(stuck.open_message())
    connection.expect(wire.KEEPALIVE)
    kestrel.upgrade()


def stop_listeners(process: int) -> None:
    pidfd_getfd = 438
    with open(os.pidfd_open(process), "rb") as handle:
        for entry in Path(f"/proc/{process}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):  # a shell opens and closes its own
                if not stat.S_ISSOCK(entry.stat().st_mode):
                    continue
                copy = LIBC.syscall(pidfd_getfd, handle.fileno(), int(entry.name), 0)
                with socket.socket(fileno=copy) as each:
                    if each.family == socket.AF_INET and each.getsockopt(socket.SOL_SOCKET,
                                                                         socket.SO_ACCEPTCONN):
                        each.shutdown(socket.SHUT_RD)


def test_the_old_program_outlives_a_port_that_neither_can_open(network: Network) -> None:
    kestrel = Upgradable(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    with kestrel.held_at("takeover") as client, kestrel.host.entered():
        stop_listeners(kestrel.process.pid)
        rival = network.enter_context(socket.create_server(("", 179)))
    assert b"carries on" in client.recv(4096)
    kestrel.assert_never_reset(provider)
    rival.close()
    kestrel.reload()
    provider.disconnect()
    provider.connect(kestrel)
