"""A cut that is well within the hold time ends no session, however TCP backs off."""

import re
import signal
import socket
import threading
import time

import pytest

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Command, Host, Network
from harness.old_kernel import ON_AN_OLD_KERNEL
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"
KERNELS: dict[str, Command] = {"new": [], "old": ON_AN_OLD_KERNEL}


def cut(seconds: int, *hosts: Host) -> None:
    """The kernel ends it, so a busy machine makes it no longer."""
    for host in hosts:
        host.run("nft", "-f", "-", stdin=f"""table inet cut {{
            set dropped {{ type nf_proto; flags timeout; elements = {{ ipv4 timeout {seconds}s }} }}
            chain packets {{ type filter hook input priority 0; meta nfproto @dropped drop; }}
            }}\n""")
    time.sleep(seconds)


def tcp_figure(host: Host, other: Host, name: str) -> int:
    figures = host.run("ss", "-Htni", "state", "established", "dst", other.ipv4)
    found = re.search(rf" {name}:(\d+)", figures)
    return int(found[1]) if found else 0  # ss leaves out zeros


def behind_a_shrunk_window(network: Network, kernel: str,
                           hold_time: int) -> tuple[Kestrel, Speaker]:
    kestrel = Kestrel(network, hold_time=hold_time)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    slow = Speaker(network, 64502).attach(kestrel, "customer")
    network.switch.ip(*(f"link set port{number} mtu 9000" for number in (1, 2, 3)))
    for router in (kestrel, feed, slow):
        router.host.ip("link set eth0 mtu 9000")
    kestrel.start(KERNELS[kernel])
    for speaker in (feed, slow):
        speaker.connect(kestrel)
    slow.reading.clear()
    # Too small for the window that it has offered.
    slow.session.connection.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    feed.send(tables.announcements(feed, range(4000), per_set=2))
    wait_for(lambda: tcp_figure(kestrel.host, slow.host, "snd_wnd") == 0
             and tcp_figure(kestrel.host, slow.host, "unacked") > 0, "the window to shrink")
    return kestrel, slow


def assert_reads_on(kestrel: Kestrel, slow: Speaker) -> None:
    slow.session.connection.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    slow.reading.set()
    kestrel.assert_never_reset(slow)
    wait_equal(lambda: len(slow.routes()), 4000)
    kestrel.assert_never_reset(slow)


@pytest.mark.parametrize("kernel", KERNELS)
def test_a_cut_behind_a_window_that_closed_on_bytes_in_flight(network: Network,
                                                              kernel: str) -> None:
    kestrel, slow = behind_a_shrunk_window(network, kernel, hold_time=90)
    cut(4, kestrel.host, slow.host)
    assert_reads_on(kestrel, slow)


@pytest.mark.parametrize("closed_for", [0, 4])
def test_such_a_cut_while_the_daemon_is_paused(network: Network, closed_for: int) -> None:
    kestrel, slow = behind_a_shrunk_window(network, "new", hold_time=9)
    time.sleep(closed_for)
    kestrel.process.send_signal(signal.SIGSTOP)
    resume = threading.Timer(2.8, kestrel.process.send_signal, [signal.SIGCONT])
    resume.start()
    cut(3, kestrel.host, slow.host)
    resume.join()
    assert_reads_on(kestrel, slow)


@pytest.mark.parametrize("near_kernel", KERNELS)
def test_a_cut_of_five_seconds_just_before_an_old_kernels_keepalive(network: Network,
                                                                    near_kernel: str) -> None:
    near, far = Kestrel(network, 64500), Kestrel(network, 64501)
    near.add_neighbor(far, "provider", passive=True)
    far.add_neighbor(near, "customer")
    near.start(KERNELS[near_kernel])
    far.start(ON_AN_OLD_KERNEL)
    wait_equal(lambda: far.neighbor(near)["bfd"], "up")

    def is_keepalive_near() -> bool:
        time.sleep(max(0, 2.75 - tcp_figure(near.host, far.host, "lastrcv") / 1000))
        return tcp_figure(near.host, far.host, "lastrcv") > 2500
    wait_for(is_keepalive_near, "a gap between keepalives")

    cut(5, near.host, far.host)

    far.ctl("announce", PREFIX)
    wait_equal(near.routes, {PREFIX: (64501,)})
    near.assert_never_reset(far)
    far.assert_never_reset(near)


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_cut_of_twenty_seconds_within_a_long_hold_time(network: Network, is_paused: bool) -> None:
    near, far = Kestrel(network, 64500, hold_time=90), Kestrel(network, 64501, hold_time=90)
    near.add_neighbor(far, "provider", passive=True)
    far.add_neighbor(near, "customer")
    near.start()
    far.start()
    near.wait_established(far)
    time.sleep(2)

    with dropping(far.host, f"ip saddr {near.address}"):
        near.ctl("announce", PREFIX)
        if is_paused:
            near.process.send_signal(signal.SIGSTOP)
        time.sleep(20)
    near.process.send_signal(signal.SIGCONT)

    wait_equal(far.routes, {PREFIX: (64500,)})
    near.assert_never_reset(far)


def test_an_old_kernel_resends_soon_after_a_cut_of_almost_five_seconds(network: Network) -> None:
    """BIRD's hold timer may be as short as three quarters of the hold time."""
    kestrel = Kestrel(network)
    other = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start(ON_AN_OLD_KERNEL)
    other.connect(kestrel)
    time.sleep(3)

    def silence() -> float:
        return tcp_figure(other.host, kestrel.host, "lastrcv") / 1000
    wait_for(lambda: 0.5 < silence() < 0.8, "a gap between keepalives")
    heard = time.monotonic() - silence()
    cut(5, other.host)
    wait_for(lambda: silence() < 4, "TCP to resend")
    assert time.monotonic() - silence() - heard < 6.75
