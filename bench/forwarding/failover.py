"""How long real packets are lost when one of two providers fails, counted from detection."""

import socket
import struct
import time
from dataclasses import dataclass
from pathlib import Path

from harness.network import Host
from harness.waiting import wait_equal, wait_for

from .subjects import Subject
from .testbed import Table, Testbed, kernel_route_count

SO_TIMESTAMPNS = 35
BACKED_PROBES = 400
UNBACKED_PROBES = 100


@dataclass(frozen=True)
class Loss:
    backed_ms: float
    unbacked_ms: float


class BfdListener:
    """Sees the datagrams that reach a host, whichever daemon they are for."""

    def __init__(self, host: Host) -> None:
        with host.entered():
            self.raw = host.cleanup.enter_context(
                socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP))
        self.raw.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.raw.setblocking(False)

    def arrivals_ns(self, sender: str) -> list[int]:
        """When packets in state Up came from `sender`, since the last call."""
        times = []
        try:
            while True:
                packet, control, _, (source, _) = self.raw.recvmsg(100, 100)
                if source == sender and packet[29] >> 6 == 3:
                    seconds, nanoseconds = struct.unpack("qq", control[0][2])
                    times.append(seconds * 10**9 + nanoseconds)
        except BlockingIOError:
            return times


def spread(addresses: list[str], count: int) -> list[str]:
    return [addresses[index * (len(addresses) - 1) // (count - 1)] for index in range(count)]


def wait_until_idle(host: Host) -> None:
    """Until the host's processes use under 5% of a core."""
    with host.entered():
        namespace = Path("/proc/thread-self/ns/net").readlink()

    def ticks() -> int:
        total = 0
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if (process / "ns" / "net").readlink() == namespace:
                    total += sum(map(int, (process / "stat").read_text().split()[13:15]))
            except OSError:
                continue  # it has ended, or is someone else's
        return total

    def is_idle() -> bool:
        before = ticks()
        time.sleep(1)
        return ticks() - before < 5
    wait_for(is_idle, "the router to finish its work", patience=600)


def load(subject: Subject, testbed: Testbed, table: Table) -> None:
    for provider in testbed.providers:
        provider.daemon.start()
    subject.start(testbed.providers)
    for provider in testbed.providers:
        wait_equal(lambda: provider.daemon.query("show", "neighbors")[0]["bfd"], "up")
    wait_for(lambda: kernel_route_count(subject.host) > len(table.all()), "a full kernel", 600)
    wait_until_idle(subject.host)


def fail_primary(testbed: Testbed, addresses: list[str], fault: str) -> tuple[int, list[int]]:
    """`fault` is "silence" or "carrier". Gives the time of the last BFD packet or of the loss of
    carrier, and when each of the primary's addresses was repaired."""
    listener = BfdListener(testbed.router)
    probe = testbed.probe(addresses, testbed.backup)
    time.sleep(1)
    failed_ns = time.time_ns()
    if fault == "carrier":
        testbed.primary.cable.far.set_up(False)
    else:
        testbed.primary.cable.far.set_silent(True)
        failed_ns = listener.arrivals_ns(testbed.primary.address)[-1]
    time.sleep(2)
    wait_until_idle(testbed.router)  # its clean-up must lose nothing either
    return failed_ns, [flow.repaired_ns for flow in probe.finish() if flow.at_other]


def measure(subject: Subject, testbed: Testbed, table: Table, fault: str) -> Loss:
    addresses = spread(table.backed, BACKED_PROBES) + spread(table.unbacked, UNBACKED_PROBES)
    failed_ns, repaired_ns = fail_primary(testbed, addresses, fault)
    detected_ns = failed_ns if fault == "carrier" else subject.noticed_silence_ns(failed_ns)
    repaired_ms = [(each - detected_ns) / 1e6 for each in repaired_ns]
    assert len(repaired_ms) == len(addresses), "the primary was not in use"
    testbed.check_all_reach(table.all(), testbed.backup)
    return Loss(max(repaired_ms[:BACKED_PROBES]), max(repaired_ms[BACKED_PROBES:]))
