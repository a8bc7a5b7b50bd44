"""An unnumbered link that carries more than our session."""

import contextlib
import json
import socket
import struct
import threading
import time

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.peers.frr_suite import start_frr_suite
from harness.waiting import PATIENCE, wait_equal, wait_for

SOLICITATION, ADVERTISEMENT = 133, 134
MANAGED_AND_PREFERRED = 0x88
LIFETIME = 1800


def on_a_cable(network: Network) -> tuple[Kestrel, Cable]:
    kestrel = Kestrel(network)
    kestrel.neighbors.append({"interface": "cable1", "asn": 64501, "relationship": "peer"})
    kestrel.host.run("sysctl", "-qw", "net.ipv6.conf.all.forwarding=1")
    return kestrel, Cable(1, kestrel.host, network.host())


def icmp_socket(host: Host) -> socket.socket:
    with host.entered():
        icmp = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    for option in (socket.IPV6_MULTICAST_HOPS, socket.IPV6_UNICAST_HOPS):
        icmp.setsockopt(socket.IPPROTO_IPV6, option, 255)
    icmp.settimeout(PATIENCE)
    return host.cleanup.enter_context(icmp)


class Advertiser:
    """Offers the near end as a default router, when told to and when solicited."""

    def __init__(self, cable: Cable, loops_back: bool, answers_by_unicast: bool) -> None:
        self._link = cable.near.index
        self._icmp = icmp_socket(cable.near.host)
        self._icmp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_LOOP, loops_back)
        self._answers_by_unicast = answers_by_unicast
        self.lifetime = LIFETIME
        threading.Thread(target=self._answer, daemon=True).start()

    def advertise(self, to: str = "ff02::1") -> None:
        self._icmp.sendto(struct.pack("!B3xBBH8x", ADVERTISEMENT, 64, MANAGED_AND_PREFERRED,
                                      self.lifetime), (to, 0, 0, self._link))

    def _answer(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                message, (sender, *_) = self._icmp.recvfrom(1500)
                if message[0] == SOLICITATION:
                    self.advertise(sender if self._answers_by_unicast else "ff02::1")


def next_of_ours(icmp: socket.socket) -> tuple[int, int]:
    """The flags and the lifetime. Only Kestrel's advertisements have an option."""
    while (message := icmp.recv(1500))[0] != ADVERTISEMENT or len(message) == 16:
        pass
    return message[5], int.from_bytes(message[6:8], "big")


def default_routers(host: Host) -> list[str]:
    routes = json.loads(host.run("ip", "-json", "-6", "route", "show", "default"))
    return [route["gateway"] for route in routes]


@pytest.mark.parametrize("loops_back, answers_by_unicast", [(False, False), (True, True)],
                         ids=["like-frr", "like-radvd"])
def test_another_advertisers_default_route_stands(network: Network, loops_back: bool,
                                                  answers_by_unicast: bool) -> None:
    kestrel, cable = on_a_cable(network)
    far = cable.far.host
    far.run("sysctl", "-qw", "net.ipv6.conf.cable1.router_solicitations=0")
    advertiser = Advertiser(cable, loops_back, answers_by_unicast)
    advertiser.advertise()
    wait_equal(lambda: default_routers(far), ["fe80::1"])
    icmp = icmp_socket(far)
    started = time.monotonic()
    kestrel.start()

    for _ in range(2):
        flags, lifetime = next_of_ours(icmp)
        assert flags == MANAGED_AND_PREFERRED
        assert LIFETIME - (time.monotonic() - started) - 1 <= lifetime <= LIFETIME
        assert default_routers(far) == ["fe80::1"]
    assert kestrel.query("show", "neighbors")[0]["address"] == "::"

    advertiser.lifetime = 0
    advertiser.advertise()
    wait_equal(lambda: next_of_ours(icmp)[1], 0)
    assert default_routers(far) == []


def test_alone_we_offer_no_route_and_a_session_ends_the_tap(network: Network) -> None:
    kestrel, cable = on_a_cable(network)
    icmp = icmp_socket(cable.far.host)
    kestrel.start()
    assert next_of_ours(icmp) == (0, 0)
    assert "kestreld" in kestrel.host.run("ss", "-Hp", "--packet")

    start_frr(cable, "interface v6only")

    wait_equal(lambda: kestrel.summary()["established"], 1)
    wait_equal(lambda: kestrel.host.run("ss", "-Hp", "--packet"), "")


def start_frr(cable: Cable, how: str) -> None:
    for end, address in ((cable.near, "192.0.2.0"), (cable.far, "192.0.2.1")):
        end.host.ip("address flush dev cable1 scope global", f"address add {address}/31 dev cable1")
    start_frr_suite(cable.far.host, f"""
        router bgp 64501
          bgp router-id 10.0.0.2
          neighbor cable1 {how} remote-as external
          neighbor cable1 timers connect 1
        """)


def test_the_log_says_what_frr_needs_on_a_link_with_a_31(network: Network) -> None:
    kestrel, cable = on_a_cable(network)
    kestrel.start()
    start_frr(cable, "interface")
    wait_for(lambda: "refused a connection from 192.0.2.1" in kestrel.log(), "FRR's call")
    assert "v6only" in kestrel.log()
