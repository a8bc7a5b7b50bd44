"""Real packets: a service that says who it is, and a client that asks."""

import contextlib
import socket
import threading
from pathlib import Path

from .network import Host
from .router import ip_version

PORT = 5353


def _udp(host: Host, address: str) -> socket.socket:
    with host.entered():
        return socket.socket(socket.AF_INET if ip_version(address) == 4 else socket.AF_INET6,
                             socket.SOCK_DGRAM)


def forward_packets(host: Host) -> None:
    """Without redirects, since the hosts share one Ethernet."""
    with host.entered():
        for setting, value in [("ipv4/ip_forward", 1), ("ipv6/conf/all/forwarding", 1),
                               ("ipv4/conf/all/send_redirects", 0),
                               ("ipv4/conf/eth0/send_redirects", 0)]:
            Path("/proc/sys/net", setting).write_text(str(value))


def serve(host: Host, address: str, name: str) -> None:
    """Puts the address on the host's loopback, and answers every packet for it with `name`."""
    host.ip(f"address add {address} dev lo")
    server = host.cleanup.enter_context(_udp(host, address))
    server.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
    server.bind((address, PORT))
    server.settimeout(0.2)

    def answer() -> None:
        while server.fileno() >= 0:
            with contextlib.suppress(OSError):
                server.sendto(name.encode(), server.recvfrom(16)[1])
    threading.Thread(target=answer, daemon=True).start()


def who_answers(client: Host, address: str) -> str | None:
    with _udp(client, address) as asking, contextlib.suppress(OSError):
        asking.settimeout(0.3)
        asking.sendto(b"?", (address, PORT))
        return asking.recv(64).decode()
    return None
