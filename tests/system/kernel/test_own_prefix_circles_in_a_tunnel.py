"""The unused space of an own prefix must not follow a wide `dev` route to the provider."""

import contextlib
import fcntl
import os
import select
import socket
import struct
import threading
import time

from harness.kernel import interface_to
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.traffic import expired_packets, make_router
from harness.waiting import wait_equal

TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
OWN, UNUSED = "172.20.1.0/24", "172.20.1.99"
OUR_END, THEIR_END = "172.21.0.1", "172.22.0.1"


def tunnel(one: Host, other: Host) -> None:
    """Point to point and without ARP, like WireGuard's."""
    ends = []
    for host in (one, other):
        with host.entered():
            ends.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(ends[-1], TUNSETIFF, struct.pack("16sH22x", b"wg0", IFF_TUN_WITHOUT_HEADER))
        host.ip("link set wg0 up")

    def carry() -> None:
        while True:
            for end in select.select(ends, [], [])[0]:
                with contextlib.suppress(OSError):
                    os.write(ends[1 - ends.index(end)], os.read(end, 65536))
    threading.Thread(target=carry, daemon=True).start()


def play(network: Network, *routes: str) -> None:
    ours, provider = Kestrel(network, 64500, originate=[OWN]), Kestrel(network, 64501)
    tunnel(ours.host, provider.host)
    ours.host.ip(f"address add {OUR_END}/32 dev wg0",
                 *(f"route add {route} dev wg0" for route in routes))
    provider.host.ip(f"address add {THEIR_END} peer {OUR_END} dev wg0")
    ours.neighbors.append({"address": THEIR_END, "asn": 64501, "relationship": "provider"})
    provider.neighbors.append({"address": OUR_END, "asn": 64500, "relationship": "customer"})
    for router in (ours, provider):
        make_router(router.host)
        router.more_config = "[fib]\n"
        router.start()
    wait_equal(lambda: interface_to(provider.host, UNUSED), "wg0")
    outsider = network.host()
    outsider.ip(f"route add default via {provider.address}")
    with outsider.entered(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        for _ in range(10):
            udp.sendto(b"probe", (UNUSED, 9))
    time.sleep(2)
    print(ours.host.run("ip", "route"))
    assert expired_packets(ours.host) + expired_packets(provider.host) == 0


def test_own_prefix_circles_in_a_tunnel(network: Network) -> None:
    """What wg-quick makes of `AllowedIPs = 172.20.0.0/14`."""
    play(network, "172.20.0.0/14")


def test_own_prefix_circles_in_a_tunnel_control(network: Network) -> None:
    play(network, "172.20.0.0/14", f"{THEIR_END}/32")
