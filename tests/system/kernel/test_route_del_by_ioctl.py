"""A route that somebody deletes is written again, also if `route del` does it."""

import fcntl
import ipaddress
import signal
import socket
import struct

import pytest

from harness.border import Border, announce_via
from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes
from harness.network import Host, Network
from harness.waiting import wait_equal

SIOCDELRT = 0x890C
RTF_UP = 1
CASES = [("0.0.0.0/0", "192.0.2.1"), ("192.0.2.0/24", "192.0.2.1"),
         ("2001:db8::/32", "2001:db8::1")]


def route_del(host: Host, prefix: str) -> None:
    """The call that `route del` of net-tools and BusyBox makes."""
    net = ipaddress.ip_network(prefix)
    if net.version == 4:
        def address(packed: bytes) -> bytes:
            return struct.pack("HH4s8x", socket.AF_INET, 0, packed)
        request = struct.pack("L16s16s16sH", 0, address(net.network_address.packed), bytes(16),
                              address(net.netmask.packed), RTF_UP)
    else:
        request = struct.pack("16s32xIHH", net.network_address.packed, 0, net.prefixlen, 0)
    family = socket.AF_INET if net.version == 4 else socket.AF_INET6
    with host.entered(), socket.socket(family, socket.SOCK_DGRAM) as handle:
        fcntl.ioctl(handle, SIOCDELRT, request.ljust(128, b"\0"))


def check(network: Network, prefix: str, inside: str, by_ioctl: bool) -> None:
    border = Border(network)
    border.start()
    border.first.announce(prefix)
    border.customer.wait_route(prefix)
    gateway = border.first.host.address(6 if ":" in prefix else 4)
    border.wait_gateway(inside, gateway)
    if by_ioctl:
        route_del(border.host, prefix)
    else:
        border.host.ip(f"route delete {prefix}")
    try:
        wait_equal(lambda: gateway_to(border.host, inside), gateway, patience=20)
    finally:
        print("the customer holds", border.customer.routes(), border.kestrel.summary())


@pytest.mark.parametrize("prefix, inside", CASES)
def test_route_del_by_ioctl(network: Network, prefix: str, inside: str) -> None:
    check(network, prefix, inside, by_ioctl=True)


@pytest.mark.parametrize("prefix, inside", CASES)
def test_route_del_by_ioctl_control(network: Network, prefix: str, inside: str) -> None:
    check(network, prefix, inside, by_ioctl=False)


def test_more_removals_than_the_socket_holds(network: Network) -> None:
    border = Border(network)
    border.start()
    prefixes = [f"20.{index >> 8}.{index & 255}.0/24" for index in range(3000)]
    for first in range(0, len(prefixes), 500):
        border.first.announce(*prefixes[first:first + 500])
    wait_equal(lambda: kernel_prefixes(border.host), set(prefixes))
    border.kestrel.process.send_signal(signal.SIGSTOP)
    for prefix in prefixes:
        route_del(border.host, prefix)
    border.kestrel.process.send_signal(signal.SIGCONT)
    wait_equal(lambda: kernel_prefixes(border.host), set(prefixes))


@pytest.mark.parametrize("prefix, inside", CASES[1:])
def test_route_del_amid_a_flood_of_the_kernels(network: Network, prefix: str, inside: str) -> None:
    """Linux reports each IPv6 route that goes with a lost carrier."""
    border = Border(network)
    cable = Cable(1, border.host, network.host())
    border.start()
    border.first.announce(prefix)
    for index in range(3000):
        announce_via(border.second, f"2a00:{index + 1:x}::/32", cable.far.ipv6)
    wait_equal(lambda: len(kernel_prefixes(border.host)), 3001)
    border.kestrel.wait_settled()
    border.kestrel.process.send_signal(signal.SIGSTOP)
    cable.far.set_up(False)
    wait_equal(lambda: kernel_prefixes(border.host), {prefix})
    route_del(border.host, prefix)
    border.kestrel.process.send_signal(signal.SIGCONT)
    border.wait_gateway(inside, border.first.host.address(6 if ":" in prefix else 4))
