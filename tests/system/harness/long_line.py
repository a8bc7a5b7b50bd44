"""A link between two hosts with a long round trip, which their TCP sees as such."""

import collections
import fcntl
import os
import select
import struct
import threading
import time

from .network import Host

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MTU = 9000


def _divert(host: Host, other: Host, only_tcp: bool) -> int:
    with host.entered():
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"line", IFF_TUN_WITHOUT_HEADER))
    host.ip(f"link set line up mtu {MTU} txqueuelen 10000",
            f"route add {other.ipv4} dev line src {host.ipv4} table {7 if only_tcp else 254}",
            "rule add ipproto tcp table 7")
    return device


class LongLine:
    """Carries the IPv4 packets between the hosts from now on."""

    def __init__(self, near: Host, far: Host, round_trip: float, only_tcp: bool = False) -> None:
        self.round_trip = round_trip
        self._devices = (_divert(near, far, only_tcp), _divert(far, near, only_tcp))
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()
        near.cleanup.callback(self._end)

    def _carry(self) -> None:
        under_way: collections.deque[tuple[float, int, bytes]] = collections.deque()
        while not self._ended.is_set():
            while under_way and under_way[0][0] <= time.monotonic():
                os.write(*under_way.popleft()[1:])
            wait = max(0, under_way[0][0] - time.monotonic()) if under_way else 0.1
            for device in select.select(self._devices, [], [], wait)[0]:
                other = self._devices[device == self._devices[0]]
                due = time.monotonic() + self.round_trip / 2
                under_way.append((due, other, os.read(device, MTU)))

    def _end(self) -> None:
        self._ended.set()
        self._thread.join()
        for device in self._devices:
            os.close(device)
