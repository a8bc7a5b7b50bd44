"""Sessions that flood one narrow tunnel with a huge MTU do not starve each other."""

import re
import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

SESSIONS = 16


def joined_by_a_tunnel(network: Network) -> tuple[Kestrel, Speaker]:
    near, far = Kestrel(network), Kestrel(network, 64501, route_groups=False)
    feed = Speaker(network, 64502).attach(far, "customer", max_prefixes=100_000)
    for number in range(SESSIONS):
        ours, theirs = f"10.0.0.{100 + number}", f"10.0.0.{150 + number}"
        near.host.ip(f"address add {ours}/24 dev eth0")
        far.host.ip(f"address add {theirs}/24 dev eth0")
        near.add_neighbor(far, "provider", address=theirs, local_address=ours)
        far.add_neighbor(near, "customer", address=ours, local_address=theirs)
    network.switch.ip(*(f"link set port{number} mtu 60000" for number in (1, 2, 3)))
    for router in (near, far):
        router.host.ip("link set eth0 mtu 60000")
    network.switch.run(*"tc qdisc add dev port1 root tbf rate 6mbit burst 64k limit 300k".split())
    start_with(far, feed)
    near.start()
    wait_equal(lambda: near.summary()["established"], SESSIONS)
    return near, feed


def test_segments_are_no_larger_than_jumbo_frames(network: Network) -> None:
    near, _ = joined_by_a_tunnel(network)
    sizes = re.findall(r" mss:(\d+)", near.host.run("ss", "-Htni", "state", "established"))
    assert len(sizes) >= SESSIONS and max(map(int, sizes)) < 9216


@pytest.mark.timed
def test_a_flood_ends_no_session(network: Network) -> None:
    near, feed = joined_by_a_tunnel(network)
    feed.send(tables.announcements(feed, range(60_000), per_set=2))
    time.sleep(40)
    assert sum(neighbor["flaps"] for neighbor in near.query("show", "neighbors")) == 0
