"""A drain moves our other routers before this one, so that no packet circles.

    first - near - middle - far - second

The three in the middle are one AS, in a full mesh. The session first-near is drained.
"""

import socket
import subprocess
import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.traffic import expired_packets, make_router
from harness.waiting import wait_equal

pytestmark = pytest.mark.heavy

PREFIXES = [f"11.{index // 256}.{index % 256}.0/24" for index in range(10_000)]


def circled_in_a_drain(network: Network, middle_is_bird: bool, by_provider: bool = False) -> int:
    near, middle, far = (Kestrel(network) for _ in range(3))
    first, second = (Kestrel(network, asn, originate=PREFIXES) for asn in (64501, 64502))
    left, right = Cable(1, near.host, middle.host), Cable(2, middle.host, far.host)
    near.host.ip(f"route add 192.168.2.0/24 via {left.far.ipv4}")
    far.host.ip(f"route add 192.168.1.0/24 via {right.near.ipv4}")
    for border, provider in ((near, first), (far, second)):
        border.add_neighbor(provider, "provider")
        provider.add_neighbor(border, "customer")
    for one, other, address in ((near, middle, left.far), (near, far, right.far),
                                (far, middle, right.near), (far, near, left.near),
                                (middle, near, left.near), (middle, far, right.far)):
        one.add_neighbor(other, None, address=address.ipv4)
    for provider in (first, second):
        make_router(provider.host, "11.0.0.0/8")
        provider.start()
    for router in (near, middle, far):
        make_router(router.host)
        router.more_config = "[fib]\n"
        if router is not middle or not middle_is_bird:
            router.start()
    if middle_is_bird:
        start_bird(middle.host, bird_config(middle.host, "".join([
            "protocol kernel { ipv4 { export all; }; }\n",
            *(bird_session(middle.asn, end.ipv4, middle.asn, f"direct; {QUICK_RETRIES}",
                           ipv4="import all; export none;") for end in (left.near, right.far))])))
    for router in (near, far):
        router.ctl("wait", "established")
    time.sleep(5)
    wait_equal(lambda: len(kernel_prefixes(middle.host, 12 if middle_is_bird else 179)),
               len(PREFIXES))
    assert gateway_to(middle.host, "11.0.0.1") == left.near.ipv4

    client = network.host()
    client.ip(f"route add default via {near.address}")
    with client.entered():
        source = network.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    here, there = (first, near) if by_provider else (near, first)
    drain = subprocess.Popen([KESTRELCTL, "--socket", here.socket, "drain", "--wait", "2",
                              there.address], stdout=subprocess.DEVNULL)
    sent = 0
    while drain.poll() is None:
        source.sendto(b"?", (PREFIXES[sent * 997 % len(PREFIXES)].replace("0/24", "1"), 9))
        sent += 1
        time.sleep(0.0005)
    assert drain.returncode == 0 and gateway_to(middle.host, "11.0.0.1") == right.far.ipv4
    circled = sum(expired_packets(router.host) for router in (near, middle, far))
    print(f"{sent} sent, {circled} circled")
    return circled


def test_drain_circles_with_bird_inside(network: Network) -> None:
    assert circled_in_a_drain(network, True) == 0


@known_race("bug 157")
def test_drain_circles_if_the_other_end_drains(network: Network) -> None:
    with symptom():
        assert circled_in_a_drain(network, False, by_provider=True) == 0


def test_drain_circles_control(network: Network) -> None:
    assert circled_in_a_drain(network, False) == 0
