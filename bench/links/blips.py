"""Silences a site's only link again and again, and counts the packets that get no echo."""

import contextlib
import socket
import time
from dataclasses import dataclass

from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.probe import udp_socket
from harness.router import Router
from harness.waiting import wait_equal

from .fiber import Fiber

MAKES = ["kestrel", "kestrel-without-bfd", "bird", "bird-with-bfd"]
NETWORKS = ["198.51.100", "192.0.2"]  # the site's and the provider's
PORT = 7


@dataclass(frozen=True)
class Loss:
    """In seconds."""

    dark: float
    lost: float


def start_pair(network: Network, make: str) -> tuple[list[Router], Fiber]:
    if make.startswith("kestrel"):
        keys = {} if make == "kestrel" else {"bfd": False}
        kestrels = [Kestrel(network, 64500 + index, originate=[f"{own}.0/24"])
                    for index, own in enumerate(NETWORKS)]
        fiber = Fiber(network, kestrels[0].host, 0, 0)
        for one, other, role in zip(kestrels, kestrels[::-1], ["provider", "customer"]):
            one.more_config = "[fib]"
            one.add_neighbor(other, role, **keys)
            one.start()
        return [*kestrels], fiber
    birds = [Bird(network, 64500 + index, options="" if make == "bird" else "bfd on;")
             for index in range(2)]
    fiber = Fiber(network, birds[0].host, 0, 0)
    for bird, neighbor, own in zip(birds, birds[::-1], NETWORKS):
        bird.writes_kernel = True
        bird.start(neighbor)
        bird.announce(f"{own}.0/24")
    return [*birds], fiber


def echo(near: socket.socket, far: socket.socket) -> bool:
    """Whether a packet gets there and back, which takes a route at each end."""
    with contextlib.suppress(OSError):
        near.sendto(b"", (f"{NETWORKS[1]}.1", PORT))
        far.sendto(b"", far.recvfrom(1)[1])
        near.recv(1)
        return True
    return False


def measure(make: str, length: float, period: float, seconds: float) -> Loss:
    with Network() as network:
        routers, fiber = start_pair(network, make)
        ends = []
        for router, other, own, theirs in zip(routers, routers[::-1], NETWORKS, NETWORKS[::-1]):
            router.host.ip(f"address add {own}.1/32 dev lo")
            wait_equal(lambda: gateway_to(router.host, f"{theirs}.1"), other.address)
            ends.append(udp_socket(router.host, PORT, address=f"{own}.1"))
            ends[-1].settimeout(0.02)
        time.sleep(3)  # for BFD
        dark = lost = 0.0
        start = now = time.monotonic()
        while now < start + seconds:
            is_dark = (now - start) % period < length
            fiber.cut = {"in", "out"} if is_dark else set()
            has_echo = echo(*ends)
            time.sleep(0.005)
            taken = time.monotonic() - now
            now += taken
            dark += taken * is_dark
            lost += taken * (not has_echo)
        return Loss(dark, lost)
