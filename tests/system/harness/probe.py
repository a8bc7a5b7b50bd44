"""A steady stream of datagrams to many addresses, and what became of them."""

import socket
import subprocess
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from .network import Host
from .paths import BUILD

PORT = 9
FAMILIES = {4: socket.AF_INET, 6: socket.AF_INET6}


class Flow(NamedTuple):
    repaired_ns: int  # since when all have arrived at an expected sink
    at_other: int
    lost: int
    unharmed_ns: int  # until when none was lost

    @property
    def outage_seconds(self) -> float:
        """From the first lost datagram to the last."""
        return (self.repaired_ns - self.unharmed_ns) / 1e9 if self.lost else 0


def udp_socket(host: Host, port: int, version: int = 4, address: str = "") -> socket.socket:
    with host.entered():
        udp = host.cleanup.enter_context(socket.socket(FAMILIES[version], socket.SOCK_DGRAM))
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp.bind((address, port))
    return udp


def sink(host: Host, version: int) -> socket.socket:
    """The host takes in every datagram of a probe, whatever its address."""
    host.run("ip", f"-{version}", "-batch", "-", stdin=f"""
        rule add ipproto udp dport {PORT} table {PORT}
        route add local default dev lo table {PORT}
        """)
    return udp_socket(host, PORT, version)


def source(host: Host, gateway: str, version: int) -> socket.socket:
    """The host sends a probe's datagrams to that gateway, from a table for this socket alone."""
    udp = udp_socket(host, 0, version)
    port = udp.getsockname()[1]
    host.run("ip", f"-{version}", "-batch", "-", stdin=f"""
        rule add ipproto udp sport {port} table {port}
        route add default via {gateway} table {port}
        """)
    return udp


def expired_packets(hosts: Iterable[Host]) -> int:
    """How many have run out of hops there so far."""
    return sum(int(line.split()[1]) for host in hosts for line in host.run(
        "nstat", "--ignore", "--noupdate", "IpInHdrErrors", "Ip6InHdrErrors").splitlines()[1:])


class Probe:
    """It has begun when this returns."""

    def __init__(self, host: Host, addresses: Sequence[str], sources: Sequence[socket.socket],
                 expected: Sequence[socket.socket], other: Sequence[socket.socket] = ()) -> None:
        sockets = {"--source": sources, "--expected": expected, "--other": other}
        self.process = subprocess.Popen(
            [BUILD / "bin" / "bench-probe", host.write("addresses", "\n".join(addresses)),
             "--patience=600",
             *(f"{option}={udp.fileno()}" for option, each in sockets.items() for udp in each)],
            pass_fds=[udp.fileno() for each in sockets.values() for udp in each],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        host.cleanup.enter_context(self.process)
        host.cleanup.callback(self.process.kill)
        assert self.process.stdout and self.process.stdout.readline() == "started\n"

    def finish(self) -> list[Flow]:
        """Goes on until all arrive. Gives each source's flows, in the order of the addresses."""
        assert self.process.stdin and self.process.stdout
        self.process.stdin.close()
        flows = [Flow(*map(int, line.split())) for line in self.process.stdout]
        assert self.process.wait() == 0, "some addresses are not reached as they should be"
        return flows
