"""A route whose lifetime an advertisement has shortened is followed within about 3 s of its end."""

import socket
import struct
import time

import pytest

from harness.border import INSIDE6, PREFIX6, Border, announce_via
from harness.cable import Cable
from harness.network import Network
from harness.kernel import gateway_to
from harness.waiting import wait_equal, wait_for

HOP, SPARE = "2001:db9::9", "fd00::99"


@pytest.mark.parametrize("first_lifetime, is_hidden", [
    (1800, False), (1800, True), pytest.param(3, False, id="control")])
def test_next_hops_follow(network: Network, first_lifetime: int, is_hidden: bool) -> None:
    border, router = Border(network), network.host()
    cable = Cable(1, border.host, router)
    border.host.ip(f"route add ::/0 via {SPARE} metric 2000")

    def advertise(lifetime: int) -> None:
        with router.entered(), socket.socket(socket.AF_INET6, socket.SOCK_RAW, 58) as icmp:
            icmp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
            icmp.sendto(struct.pack("!BBHBBHII", 134, 0, 0, 64, 0, lifetime, 0, 0),
                        ("ff02::1", 0, 0, cable.far.index))
    border.start()
    border.kestrel.wait_settled()
    advertise(first_lifetime)
    announce_via(border.first, PREFIX6, HOP)
    border.wait_gateway(INSIDE6, cable.far.link_local)
    if is_hidden:
        border.second.announce("::/0")
        wait_for(lambda: gateway_to(border.host, HOP) != cable.far.link_local, "a learned default")
    time.sleep(1)
    advertise(3)
    if is_hidden:
        time.sleep(3)
    else:
        wait_equal(lambda: gateway_to(border.host, HOP), SPARE)
    wait_equal(lambda: gateway_to(border.host, INSIDE6), SPARE, patience=6)
