"""What the daemon takes of its host follows what its neighbors bring."""

import configparser
import contextlib
import os
import re
import socket
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import tables, wire
from harness.control_groups import TOP, in_a_control_group, in_a_version_1_group
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.metrics import fetch
from harness.network import Network, small_pages
from harness.paths import REPOSITORY, SANITIZED
from harness.peers import Bird
from harness.speaker import BGP_PORT, Connection, Speaker, start_with
from harness.threads import is_asleep
from harness.waiting import PATIENCE, wait_equal, wait_for

MIB = 1 << 20
BOUNDED = 2 * (192 << 10)  # Linux doubles what it is asked for
KEEPALIVE = wire.message(wire.KEEPALIVE)
LAST = "192.0.2.0/24"
unless_sanitized = pytest.mark.skipif(SANITIZED, reason="the sanitizers have their own allocator")
with_long_lines = pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK),
                                     reason="a long line needs /dev/net/tun")


def receive_buffer(kestrel: Kestrel, speaker: Speaker) -> int:
    return int(re.findall(r"rb(\d+)", kestrel.host.run("ss", "-Htm", "dst", speaker.address))[0])


@with_long_lines
def test_only_a_distant_neighbor_gets_a_large_receive_buffer(network: Network) -> None:
    kestrel = Kestrel(network)
    near, far = (Speaker(network, asn).attach(kestrel, "peer") for asn in (64501, 64502))
    LongLine(kestrel.host, far.host, round_trip=0.1)
    start_with(kestrel, near, far)

    for speaker in (near, far):
        speaker.send(tables.announcements(speaker, range(1000), per_set=1) * 150)
        speaker.announce(tables.prefix(1000))
        wait_equal(lambda: kestrel.neighbor(speaker)["received"], 1001)

    assert receive_buffer(kestrel, near) < MIB / 2
    assert receive_buffer(kestrel, far) > MIB


@with_long_lines
def test_a_near_neighbor_whose_handshake_was_slow_gets_a_small_buffer(network: Network) -> None:
    kestrel = Kestrel(network)
    near = Speaker(network, 64501).attach(kestrel, "peer")
    LongLine(kestrel.host, near.host, round_trip=0.1)
    start_with(kestrel, near)
    assert receive_buffer(kestrel, near) != BOUNDED

    kestrel.host.ip(f"route delete {near.address}")
    near.host.ip(f"route delete {kestrel.address}")

    wait_equal(lambda: receive_buffer(kestrel, near), BOUNDED)
    near.send(tables.announcements(near, range(1000), per_set=1) * 150)
    near.announce(tables.prefix(1000))
    wait_equal(lambda: kestrel.neighbor(near)["received"], 1001)
    assert receive_buffer(kestrel, near) == BOUNDED


def seconds_to_load(speaker: Speaker, megabytes: int,
                    last_has_arrived: Callable[[], bool]) -> float:
    updates = tables.announcements(speaker, range(6000), per_set=6)
    started = time.monotonic()
    speaker.send(updates * (megabytes * 1_000_000 // len(updates)))
    speaker.announce(LAST)
    wait_for(last_has_arrived, "the last route")
    return time.monotonic() - started


@with_long_lines
def test_a_distant_neighbor_is_offered_a_window_of_megabytes(network: Network) -> None:
    kestrel = Kestrel(network)
    far = Speaker(network, 64501).attach(kestrel, "peer")
    LongLine(kestrel.host, far.host, round_trip=0.2)
    start_with(kestrel, far)
    updates = tables.announcements(far, range(6000), per_set=6) * 50

    def window_after_more_routes() -> int:
        far.send(updates)
        return max(map(int, re.findall(r"snd_wnd:(\d+)", far.host.run("ss", "-Hti"))), default=0)
    wait_for(lambda: window_after_more_routes() > 2 * MIB, "the window to grow")


@with_long_lines
@pytest.mark.timed
def test_a_distant_neighbor_loads_about_as_fast_as_into_bird(network: Network) -> None:
    megabytes = 50
    for round_trip in (0.001, 0.01, 0.04, 0.2):
        kestrel, bird = Kestrel(network), Bird(network, 64500, options="multihop; passive;")
        ours, theirs = Speaker(network, 64501).attach(kestrel, "peer"), Speaker(network, 64501)
        LongLine(kestrel.host, ours.host, round_trip)
        LongLine(bird.host, theirs.host, round_trip)
        start_with(kestrel, ours)
        bird.start(theirs)
        wait_for(lambda: "Passive" in bird.command("show protocols"), "BIRD to listen")
        theirs.connect(bird)

        we = seconds_to_load(ours, megabytes,
                             lambda: int(kestrel.neighbor(ours)["received"]) > 6000)
        they = seconds_to_load(theirs, megabytes,
                               lambda: "6001 of" in bird.command("show route count"))

        print(f"{megabytes} MB over {round_trip} s: Kestrel {we:.2f} s, BIRD {they:.2f} s")
        assert we < 2 * they


@unless_sanitized
def test_the_heap_asks_for_no_huge_pages(network: Network) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feed)
    feed.send(tables.announcements(feed, range(1_000_000)))
    wait_equal(lambda: kestrel.neighbor(feed)["received"], 1_000_000)
    assert not re.search(r"VmFlags:.* hg", Path(f"/proc/{kestrel.process.pid}/smaps").read_text())


@unless_sanitized
def test_memory_is_given_back_after_routes_leave(network: Network, full_size: bool) -> None:
    count = 9_000_000 if full_size else 1_500_000
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feed)
    empty = kestrel.memory_kib()
    feed.send(tables.announcements(feed, range(count), per_set=6))
    wait_equal(lambda: kestrel.neighbor(feed)["received"], count)
    full = kestrel.memory_kib()

    feed.disconnect()

    wait_for(lambda: kestrel.memory_kib() - empty < (full - empty) / 5, "memory to be given back",
             patience=2 * PATIENCE)
    print(f"KiB: {empty} empty, {full} full, {kestrel.memory_kib()} afterwards")


LIMIT = 96 * MIB
LIMITS = {"data": ["prlimit", f"--data={LIMIT}"], "address-space": ["prlimit", f"--as={3 * LIMIT}"],
          "control-group": in_a_control_group(LIMIT),
          "version-1": in_a_version_1_group("memory", limit_in_bytes=LIMIT),
          "throttled-group": in_a_control_group(LIMIT, "memory.high")}


@unless_sanitized
@pytest.mark.parametrize("kind", LIMITS)
def test_at_a_memory_limit_the_neighbor_that_brought_too_much_is_closed(network: Network,
                                                                        kind: str) -> None:
    kestrel = Kestrel(network)
    healthy, greedy = (Speaker(network, asn).attach(kestrel, "peer") for asn in (64501, 64502))
    kestrel.start(LIMITS[kind])
    healthy.connect(kestrel)
    healthy.send(tables.announcements(healthy, range(200_000)))
    greedy.connect(kestrel)

    filler = list(range(1000, 1250))
    with contextlib.suppress(OSError):
        for index in range(200_000, 600_000):
            if greedy.session.ended.is_set():
                break
            greedy.announce(tables.prefix(index), path=[greedy.asn, index, *filler])
            if index % 20 == 0:
                healthy.announce(tables.prefix(0), path=[healthy.asn, index])

    assert greedy.wait_notification() == (6, 8)
    assert "memory" in kestrel.neighbor(greedy)["last_error"]
    healthy.send(tables.announcements(healthy, range(200_000), version=2))
    wait_equal(lambda: kestrel.paths("route", tables.prefix(199_999)),
               {tables.prefix(199_999): (healthy.asn, 299_980, 2)})
    kestrel.assert_never_reset(healthy)


@unless_sanitized
def test_an_idle_daemon_knows_of_a_lower_limit_after_a_second(network: Network) -> None:
    """A table that came next could fill the group in less time than that."""
    kestrel = Kestrel(network)
    kestrel.more_config = '[metrics]\nlisten = "127.0.0.1:9179"\n'
    kestrel.start(in_a_control_group("max"))
    lower = 512 * MIB

    Path(f"/proc/{kestrel.process.pid}/root{TOP}/memory.max").write_text(str(lower))
    time.sleep(1)
    kestrel.summary()  # wakes it

    metrics = dict(line.rsplit(maxsplit=1) for line in fetch(kestrel.host, 9179)[1].splitlines())
    assert float(metrics["kestrel_memory_limit_bytes"]) == lower


@unless_sanitized
def test_a_control_group_has_room_for_the_repair_after_a_closure(network: Network) -> None:
    """The repair is the first to write to memory that was reserved with the routes."""
    kestrel = Kestrel(network)
    backup = Speaker(network, 64501).attach(kestrel, "provider")
    greedy = Speaker(network, 64502).attach(kestrel, "peer")
    kestrel.start(in_a_control_group(LIMIT))
    backup.connect(kestrel)
    greedy.connect(kestrel)
    backup.send(tables.announcements(backup, range(1_000_000)))
    wait_equal(lambda: kestrel.neighbor(backup)["received"], 1_000_000)

    with contextlib.suppress(OSError):
        greedy.send(tables.announcements(greedy, range(1_000_000), per_set=1))

    assert greedy.wait_notification() == (6, 8)
    kestrel.wait_settled()
    kib = dict(re.findall(r"(\w+):\s*(\d+) kB",
                          Path(f"/proc/{kestrel.process.pid}/status").read_text()))
    assert int(kib["VmHWM"]) - int(kib["RssFile"]) < LIMIT >> 10
    kestrel.assert_never_reset(backup)


def test_the_packaged_unit_allows_the_priority_that_bfd_takes() -> None:
    unit = configparser.ConfigParser(strict=False)
    unit.read(REPOSITORY / "packaging" / "systemd" / "kestrel.service")
    assert unit["Service"].get("LimitNICE") == "-20"


def with_idle_neighbors(network: Network, neighbors: int,
                        **keys: object) -> tuple[Kestrel, Connection]:
    """With a hold time of zero, the daemon sends no keepalives of its own."""
    kestrel = Kestrel(network)
    addresses = [f"127.1.{index // 250}.{1 + index % 250}" for index in range(neighbors)]
    kestrel.neighbors = [{"address": address, "asn": 64501, "relationship": "peer", "passive": True,
                          "hold_time": 0, **keys} for address in addresses]
    with small_pages():
        kestrel.start()
    with kestrel.host.entered():
        for address in addresses:
            tcp = socket.create_connection(("127.0.0.1", BGP_PORT), source_address=(address, 0))
            connection = Connection(tcp, kestrel.host)
            connection.send(wire.open_message(64501, 0, address, b"") + KEEPALIVE)
    wait_equal(lambda: [each["state"] for each in kestrel.query("show", "neighbors")],
               ["established"] * neighbors)
    kestrel.wait_settled()
    return kestrel, connection


def kib_touched_by_a_keepalive(kestrel: Kestrel, connection: Connection) -> int:
    process = Path(f"/proc/{kestrel.process.pid}")
    wait_for(lambda: is_asleep(kestrel.process.pid), "the daemon to rest")
    for order in "24":  # 2 clears the marks, and 4 the TLB, whose entries would spare setting them
        (process / "clear_refs").write_text(order)
    before = kestrel.cpu_seconds()
    connection.send(KEEPALIVE)
    wait_for(lambda: kestrel.cpu_seconds() > before and is_asleep(kestrel.process.pid), "its turn")
    heap = (process / "smaps").read_text().partition("[heap]")[2]
    return int(re.findall(r"Referenced: *(\d+)", heap)[0])


@unless_sanitized
def test_a_keepalive_does_not_visit_thousands_of_other_neighbors(network: Network) -> None:
    kestrel, connection = with_idle_neighbors(network, 4000, bfd=False)  # it would share the heap
    touched = [kib_touched_by_a_keepalive(kestrel, connection) for _ in range(20)]
    print(f"KiB of the heap that each keepalive touched: {touched}")
    # Timers run in some of the turns. A turn that visits each neighbor touches about 6 MiB.
    assert min(touched) < 2048


def cost_of_keepalives(network: Network, neighbors: int) -> float:
    kestrel, connection = with_idle_neighbors(network, neighbors)
    before = kestrel.cpu_seconds()
    for _ in range(1000):
        connection.send(KEEPALIVE)
        time.sleep(0.001)
    return kestrel.cpu_seconds() - before


@pytest.mark.timed
def test_a_keepalive_costs_about_the_same_among_thousands_of_neighbors(network: Network) -> None:
    few, many = (cost_of_keepalives(network, neighbors) for neighbors in (10, 4000))
    print(f"a keepalive costs {few * 1000:.1f} us among 10, and {many * 1000:.1f} us among 4,000")
    assert many < 3 * few
