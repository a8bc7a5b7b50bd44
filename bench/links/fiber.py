"""A host's link to the switch, with distance, loss and cuts. The kernel need not have netem."""

import collections
import fcntl
import math
import os
import random
import select
import struct
import threading
import time

from harness.network import Host, Namespace, Network

TUNSETIFF = 0x400454CA
TAP_WITHOUT_HEADER = 0x1002


def open_tap(namespace: Namespace, name: str) -> int:
    with namespace.entered():
        tap = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), TAP_WITHOUT_HEADER))
    return tap


class Fiber:
    """Replaces the host's eth0. `cut` holds the directions, "in" and "out", that are dark."""

    def __init__(self, network: Network, host: Host, round_trip: float, loss: float) -> None:
        self.cut: set[str] = set()
        self.longest_stall = 0.0  # of our own thread, which the daemons take for a cut
        self._delay = round_trip / 2
        self._loss = loss
        self._is_open = True
        host.ip("link delete eth0")
        self._inner, self._outer = open_tap(host, "eth0"), open_tap(network.switch, "fiber")
        network.switch.ip("link set fiber up master switch txqueuelen 10000")
        host.ip("link set eth0 up txqueuelen 10000", f"address add {host.ipv4}/24 dev eth0",
                f"address add {host.ipv6}/64 dev eth0")
        self._thread = threading.Thread(target=self._carry)
        self._thread.start()
        host.cleanup.callback(self._close)

    def _carry(self) -> None:
        ways = {self._inner: ("out", self._outer), self._outer: ("in", self._inner)}
        in_flight: collections.deque[tuple[float, int, bytes]] = collections.deque()
        due = time.monotonic()
        while self._is_open:
            wait = max(0, due - time.monotonic())
            for tap in select.select(list(ways), [], [], wait)[0]:
                frame = os.read(tap, 2048)
                direction, far_end = ways[tap]
                if direction not in self.cut and random.random() >= self._loss:
                    in_flight.append((time.monotonic() + self._delay, far_end, frame))
            while in_flight and in_flight[0][0] <= time.monotonic():
                os.write(*in_flight.popleft()[1:])
            self.longest_stall = max(self.longest_stall, time.monotonic() - due)
            due = min(in_flight[0][0] if in_flight else math.inf, time.monotonic() + 0.02)

    def _close(self) -> None:
        self._is_open = False
        self._thread.join()
        os.close(self._inner)
        os.close(self._outer)
