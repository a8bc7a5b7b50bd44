"""A neighbor that ends BGP when BFD fails keeps its session through what happens on our host."""

import contextlib
import socket
import time

import pytest

from harness.firewall import dropping
from harness.kestrel import Kestrel, Record
from harness.network import Host, Network
from harness.peers.bird import Bird
from harness.peers.bird_daemon import bird_config, birdc, start_bird
from harness.peers.frr import Frr
from harness.router import Router
from harness.threads import frozen_thread
from harness.waiting import wait_equal, wait_for

MAKES = ["bird", "frr", "kestrel"]
LONGER_THAN_DETECTION = 2
ALL_PROTOCOLS = 3
BFD_PORT = (3784).to_bytes(2, "big")
POLL, FINAL = 0x20, 0x10


def watched_by(network: Network, make: str, transport: int = 4) -> tuple[Kestrel, Router]:
    """A Kestrel with default BFD, and a neighbor that has BFD turned on."""
    kestrel = Kestrel(network, hold_time=90)
    other: Router
    if make == "kestrel":
        other = Kestrel(network, 64501, hold_time=90)
        other.add_neighbor(kestrel, "customer", bfd=True, passive=True)
        other.start()
    else:
        other = (Bird(network, 64501, transport, "bfd on; passive;") if make == "bird"
                 else Frr(network, 64501, transport, "bfd"))
        other.start(kestrel)
    kestrel.add_neighbor(other, "provider")
    kestrel.start()
    wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
    time.sleep(1)  # a neighbor may excuse what happens as the session opens
    return kestrel, other


def frr_whose_bfd_comes_sooner(network: Network, seconds: int) -> tuple[Kestrel, Frr]:
    kestrel, frr = Kestrel(network), Frr(network, 64501, 4, "bfd")
    kestrel.add_neighbor(frr, "provider", bfd=True)
    frr.start(kestrel)
    with dropping(kestrel.host, "meta l4proto tcp"):
        kestrel.start()
        time.sleep(seconds)
    kestrel.wait_established(frr)
    wait_equal(lambda: kestrel.neighbor(frr)["bfd"], "up")
    time.sleep(1)
    return kestrel, frr


def test_the_first_session_with_frr_holds_if_its_bfd_is_there_sooner(network: Network) -> None:
    kestrel, frr = frr_whose_bfd_comes_sooner(network, 1)
    kestrel.assert_never_reset(frr)


def test_the_second_session_with_frr_holds_if_its_bfd_is_there_much_sooner(
        network: Network) -> None:
    kestrel, frr = frr_whose_bfd_comes_sooner(network, 7)
    time.sleep(LONGER_THAN_DETECTION)
    kestrel.wait_established(frr)
    wait_equal(lambda: kestrel.neighbor(frr)["bfd"], "up")
    time.sleep(LONGER_THAN_DETECTION)
    neighbor = kestrel.neighbor(frr)
    assert neighbor["state"] == "established" and neighbor["established_count"] <= 2


def test_the_first_poll_of_a_neighbor_is_answered_before_it_asks_a_third_time(
        network: Network) -> None:
    kestrel, frr = Kestrel(network), Frr(network, 64501, 4, "bfd")
    with frr.host.entered():
        tap = network.enter_context(
            socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS)))
    frr.start(kestrel)
    kestrel.add_neighbor(frr, "provider")
    kestrel.start()
    wait_equal(lambda: kestrel.neighbor(frr)["bfd"], "up")
    time.sleep(1.5)

    polls = 0
    with contextlib.suppress(BlockingIOError):
        while packet := tap.recv(100, socket.MSG_DONTWAIT):
            if packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP and packet[22:24] == BFD_PORT:
                is_ours = socket.inet_ntoa(packet[12:16]) == kestrel.address
                if is_ours and packet[29] & FINAL:
                    break
                polls += not is_ours and bool(packet[29] & POLL)
    assert 0 < polls < 3


def planned_sessions(kestrel: Kestrel) -> list[Record]:
    kestrel.write_config()
    return [line for line in kestrel.query("plan") if line["kind"] == "neighbor"]


@pytest.mark.parametrize("make", MAKES)
def test_new_settings_apply_to_the_running_session(network: Network, make: str) -> None:
    kestrel, other = watched_by(network, make)
    neighbor = kestrel.neighbors[0].copy()
    changes: list[tuple[Record, Record]] = [
        ({"bfd": True}, {}), ({"bfd": True, "bfd_interval_ms": 700, "bfd_multiplier": 4}, {}),
        ({}, {}), ({}, {"listen": [f"{kestrel.address}:179"]})]
    for neighbor_keys, router_keys in changes:
        kestrel.neighbors = [neighbor | neighbor_keys]
        kestrel.settings |= router_keys
        assert planned_sessions(kestrel) == []
        kestrel.reload()
        time.sleep(LONGER_THAN_DETECTION)
        kestrel.assert_never_reset(other)
        assert kestrel.neighbor(other)["bfd"] == "up"
        if "bfd_interval_ms" in neighbor_keys and make == "bird":
            wait_for(lambda: "0.700    2.800" in birdc(other.host, "show bfd sessions"),
                     "BIRD to use the new times")


@pytest.mark.parametrize("make", MAKES)
def test_no_reload_that_stops_or_moves_bfd_ends_a_session(network: Network, make: str) -> None:
    kestrel, other = watched_by(network, make)
    neighbor = kestrel.neighbors[0]
    twin = neighbor | {"name": "twin", "port": 1179, "asn": 64502}

    def reload() -> None:
        assert [line for line in planned_sessions(kestrel) if line["name"] != "twin"] == []
        kestrel.reload()
        time.sleep(LONGER_THAN_DETECTION)
        kestrel.assert_never_reset(other)

    kestrel.settings["bfd_port"] = 5000
    assert planned_sessions(kestrel) == []
    reload()
    del kestrel.settings["bfd_port"]
    for kestrel.neighbors in ([neighbor, twin], [neighbor | {"bfd_port": 5000}],
                              [neighbor | {"bfd": False}]):
        reload()
    assert kestrel.neighbor(other)["bfd"] == (None if make == "kestrel" else "up")

    kestrel.ctl("reset", other.address)
    wait_equal(lambda: kestrel.host.run("ss", "-Hlun", "sport", "3784"), "")
    assert kestrel.neighbor(other)["bfd"] is None


@pytest.mark.parametrize("gap", [0.3, LONGER_THAN_DETECTION])
@pytest.mark.parametrize("order", [1, -1], ids=["ours first", "theirs first"])
@pytest.mark.parametrize("count", [1, 2])
def test_kestrels_agree_on_a_new_port(network: Network, count: int, order: int, gap: float) -> None:
    kestrel = Kestrel(network, hold_time=90)
    others = [Kestrel(network, 64501 + number, hold_time=90) for number in range(count)]
    for other in others:
        kestrel.add_neighbor(other, "customer")
        other.add_neighbor(kestrel, "provider", bfd=True, passive=True)
        other.start()
    kestrel.start()

    def wait_for_bfd() -> None:
        wait_equal(lambda: {kestrel.neighbor(other)["bfd"] for other in others}, {"up"})

    wait_for_bfd()
    time.sleep(2.5)  # a neighbor may excuse what happens as the session opens
    kestrel.settings["bfd_port"] = 5000
    for other in others:
        other.neighbors[0]["bfd_port"] = 5000
    for router in [kestrel, others[0]][::order]:
        router.reload()
        time.sleep(gap)
    for other in others[1:]:
        time.sleep(4)  # the first repeats its farewell for 3 s
        other.reload()
    time.sleep(4)
    wait_equal(lambda: kestrel.host.run("ss", "-Hlun", "sport", "3784"), "")
    wait_for_bfd()
    kestrel.assert_never_reset(*others)


@pytest.mark.parametrize("make, transport", [*((make, 4) for make in MAKES), ("bird", 6)])
def test_a_second_bfd_daemon_starts_while_we_are_busy(network: Network, make: str,
                                                      transport: int) -> None:
    kestrel, other = watched_by(network, make, transport)
    ours, third = kestrel.host, network.host()

    def start_bfd_alone(host: Host, neighbor: Host) -> None:
        start_bird(host, bird_config(
            host, f"protocol bfd {{ neighbor {neighbor.address(transport)}; }}"))

    start_bfd_alone(third, ours)
    with frozen_thread(kestrel.process.pid, "kestreld"):
        start_bfd_alone(ours, third)
        time.sleep(1)  # longer than our own detection time

    wait_for(lambda: " Up " in birdc(ours, "show bfd sessions"), "the second daemon's BFD")
    time.sleep(LONGER_THAN_DETECTION)
    kestrel.reload()
    time.sleep(LONGER_THAN_DETECTION)
    kestrel.assert_never_reset(other)
    assert kestrel.neighbor(other)["bfd"] == ("unavailable" if make == "kestrel" else "up")

    kestrel.ctl("reset", other.address)
    wait_equal(lambda: kestrel.neighbor(other)["bfd"], "unavailable")
    wait_for(lambda: "kestreld" not in ours.run("ss", "-Hanup", "sport", "3784"), "the port")
