"""A paused Kestrel's routes go in time after a cut in mid-transfer, whatever its segments' size.

A short segment that is resent after the cut must not pass for a sign of life.
"""

import signal
import time

import pytest

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
DEADLINE = 14


def seconds_with_route(network: Network, link: str, kbit: int) -> float:
    origin = Kestrel(network, 64501, originate=[PREFIX], route_groups=False)
    router = Kestrel(network, 64500)
    for one, other, role in (origin, router, "provider"), (router, origin, "customer"):
        neighbor = one.add_neighbor(other, role, max_prefixes=1_000_000)
        if link == "IPv6":
            neighbor["address"] = other.host.ipv6
        elif link == "password":
            neighbor["password"] = "secret"
        elif link == "tunnel":
            one.host.ip("link set eth0 mtu 1420")
    feed = Speaker(network, 64503).attach(origin, "customer", max_prefixes=1_000_000)
    watcher = Speaker(network, 64502).attach(router, "customer")
    network.switch.run(*f"tc qdisc add dev port2 root tbf rate {kbit}kbit burst 3k limit 200k"
                       .split())
    start_with(origin, feed)
    start_with(router, watcher)
    watcher.wait_route(PREFIX)
    wait_equal(lambda: router.neighbor(origin)["bfd"], "up")
    time.sleep(2)

    feed.send(tables.announcements(feed, range(kbit * 150)))
    time.sleep(4)
    with dropping(router.host, "iifname eth0 meta l4proto { tcp, udp } "
                  + (f"ip6 saddr {origin.host.ipv6}" if link == "IPv6"
                     else f"ip saddr {origin.address}")):
        origin.process.send_signal(signal.SIGSTOP)
        began = last = time.monotonic()
        time.sleep(6)
    while time.monotonic() < began + DEADLINE + 7:
        last = time.monotonic() if PREFIX in watcher.session.routes else last
        time.sleep(0.02)
    print(f"{link} at {kbit} kbit/s: the route stayed for {last - began:.1f} s")
    return last - began


@pytest.mark.parametrize("link, kbit", [
    ("IPv6", 96), ("IPv6", 256), ("tunnel", 96), ("tunnel", 256), ("password", 96),
    ("password", 256)])
def test_short_segments(network: Network, link: str, kbit: int) -> None:
    assert seconds_with_route(network, link, kbit) < DEADLINE


@pytest.mark.parametrize("kbit", [96, 256])
def test_control(network: Network, kbit: int) -> None:
    assert seconds_with_route(network, "plain", kbit) < DEADLINE
