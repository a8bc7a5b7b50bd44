"""Losing the way to a neighbor inside an own prefix must not make that prefix circle."""

import socket
import time
from pathlib import Path

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.traffic import make_router
from harness.waiting import wait_equal, wait_for

OWN, UNUSED = "2001:db8::/32", "2001:db8:dead::1"


def expired(host: Host) -> int:
    with host.entered():
        text = Path("/proc/thread-self/net/snmp6").read_text()
    return int(dict(line.split() for line in text.splitlines())["Ip6InHdrErrors"])


class Site:
    """We originate OWN to a provider, behind which an outsider sends to unused space."""

    def __init__(self, network: Network) -> None:
        self.ours, self.provider = Kestrel(network, 64500, originate=[OWN]), Kestrel(network, 64501)
        self.uplink = Cable(1, self.ours.host, self.provider.host)
        self.ours.neighbors.append(
            {"address": self.uplink.far.ipv6, "asn": 64501, "relationship": "provider"})
        self.provider.neighbors.append(
            {"address": self.uplink.near.ipv6, "asn": 64500, "relationship": "customer"})
        self.outsider = network.host()
        self.outsider.ip(f"route add ::/0 via {self.provider.host.ipv6}")

    def start(self) -> None:
        for router in (self.ours, self.provider):
            make_router(router.host)
            router.more_config = "[fib]\n"
            router.start()
        wait_equal(lambda: gateway_to(self.provider.host, UNUSED), self.uplink.near.ipv6)
        assert self.circling() == 0

    def circling(self) -> int:
        time.sleep(2)
        hosts = (self.ours.host, self.provider.host)
        before = sum(map(expired, hosts))
        with self.outsider.entered(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as udp:
            for _ in range(10):
                udp.sendto(b"probe", (UNUSED, 9))
        time.sleep(2)
        print(self.ours.host.run("ip", "-6", "route"))
        return sum(map(expired, hosts)) - before


def inner_router_fails(network: Network, static: str) -> None:
    site = Site(network)
    loopback = "2001:db8::2"
    site.ours.host.ip(f"route add {static} via {site.uplink.far.ipv6}",
                      f"route add {loopback} via fd00::99 proto ospf")
    site.ours.neighbors.append({"address": loopback, "asn": 64500})
    site.start()
    site.ours.host.ip(f"route del {loopback}")
    assert site.circling() == 0


def test_inner_router_fails(network: Network) -> None:
    inner_router_fails(network, "2000::/3")


def test_inner_router_fails_control(network: Network) -> None:
    inner_router_fails(network, "::/0")


def customer_link_goes_down(network: Network, has_management_default: bool,
                            goes_down: bool) -> None:
    site = Site(network)
    customer = Kestrel(network, 64502)
    link = Cable(2, site.ours.host, customer.host)
    site.ours.host.ip("address add 2001:db8:0:2::1/64 dev cable2")
    customer.host.ip("address add 2001:db8:0:2::2/64 dev cable2")
    site.ours.neighbors.append(
        {"address": "2001:db8:0:2::2", "asn": 64502, "relationship": "customer"})
    customer.neighbors.append(
        {"address": "2001:db8:0:2::1", "asn": 64500, "relationship": "provider"})
    site.provider.neighbors[0]["default_route"] = True
    if has_management_default:
        site.ours.host.ip("route add ::/0 via fd00::99")
    customer.start()
    site.start()
    wait_for(lambda: "default" in kernel_prefixes(site.ours.host), "the provider's default")
    if goes_down:
        link.near.set_up(False)
    assert site.circling() == 0


def test_customer_link_goes_down(network: Network) -> None:
    customer_link_goes_down(network, has_management_default=True, goes_down=True)


@pytest.mark.parametrize("has_default, goes_down", [(False, True), (True, False)])
def test_customer_link_goes_down_control(network: Network, has_default: bool,
                                         goes_down: bool) -> None:
    customer_link_goes_down(network, has_default, goes_down)
