"""What the daemon takes of its host follows what its neighbors bring."""

import configparser
import contextlib
import re
from pathlib import Path

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Command, Network
from harness.paths import REPOSITORY, SANITIZED
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

MIB = 1 << 20
unless_sanitized = pytest.mark.skipif(SANITIZED, reason="the sanitizers have their own allocator")


def receive_buffer(kestrel: Kestrel, speaker: Speaker) -> int:
    return int(re.findall(r"rb(\d+)", kestrel.host.run("ss", "-Htm", "dst", speaker.address))[0])


@pytest.mark.skipif(not Path("/dev/net/tun").exists(), reason="a long line needs /dev/net/tun")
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


@unless_sanitized
def test_the_heap_asks_for_no_huge_pages(network: Network) -> None:
    kestrel = Kestrel(network)
    feed = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feed)
    feed.send(tables.announcements(feed, range(1_000_000)))
    wait_equal(lambda: kestrel.neighbor(feed)["received"], 1_000_000)
    assert not re.search(r"VmFlags:.* hg", Path(f"/proc/{kestrel.process.pid}/smaps").read_text())


def in_a_control_group(most: int) -> Command:
    """Only the group's file is real: no limit is enforced."""
    return ["unshare", "--mount", "sh", "-c", "mount -t tmpfs groups /sys/fs/cgroup && "
            f'echo {most} > /sys/fs/cgroup/memory.max && exec "$@"', "sh"]


LIMIT = 96 * MIB
LIMITS = {"data": ["prlimit", f"--data={LIMIT}"], "address-space": ["prlimit", f"--as={3 * LIMIT}"],
          "control-group": in_a_control_group(LIMIT)}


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


def test_the_packaged_unit_allows_the_priority_that_bfd_takes() -> None:
    unit = configparser.ConfigParser(strict=False)
    unit.read(REPOSITORY / "packaging" / "systemd" / "kestrel.service")
    assert unit["Service"].get("LimitNICE") == "-20"
