"""Times a change by the kernel's stamp on the segment that brings it to the provider."""

import os
import socket
import statistics
import struct
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from forwarding.failover import SO_TIMESTAMPNS
from harness import wire
from harness.network import Host
from harness.waiting import PATIENCE

TRIALS = 15
PAUSE = 0.3
RTM_NEWADDR, RTM_DELADDR, IFA_LOCAL, LOOPBACK_INDEX = 20, 21, 2, 1
NLM_F_REQUEST, NLM_F_CREATE = 0x1, 0x400

Act = Callable[[bool], object]  # with True it brings the prefix, and with False it takes it away


def address_in(prefix: str) -> bytes:
    return wire.packed(prefix.removesuffix("/32"))


def milliseconds_to_follow(provider: Host, prefix: str, act: Act,
                           check: Callable[[bool], None] = lambda _: None) -> list[float]:
    """Medians, from the act until the provider gains the prefix, and until it loses it."""
    with provider.entered():
        tap = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    tap.settimeout(PATIENCE)
    times: dict[bool, list[float]] = {True: [], False: []}
    with tap:
        for is_wanted in [True, False] * TRIALS:
            time.sleep(PAUSE)
            started_ns = time.time_ns()
            act(is_wanted)
            arrived_ns = 0
            while arrived_ns < started_ns:
                segment, control, _, _ = tap.recvmsg(1 << 16, 100)
                if address_in(prefix) in segment:
                    seconds, nanoseconds = struct.unpack("qq", control[0][2])
                    arrived_ns = seconds * 10**9 + nanoseconds
            times[is_wanted].append((arrived_ns - started_ns) / 1e6)
            check(is_wanted)
    return [statistics.median(each) for each in times.values()]


def address_changer(host: Host, prefix: str) -> Act:
    """Asks the kernel directly, since starting `ip` takes longer than any router."""
    with host.entered():
        netlink = host.cleanup.enter_context(socket.socket(socket.AF_NETLINK, socket.SOCK_RAW))
    body = struct.pack("BBBBIHH", socket.AF_INET, 32, 0, 0, LOOPBACK_INDEX, 8, IFA_LOCAL)
    requests = {
        is_wanted: struct.pack("IHHII", 32, kind, NLM_F_REQUEST | flags, 0, 0) + body
        + address_in(prefix)
        for is_wanted, kind, flags in ((True, RTM_NEWADDR, NLM_F_CREATE), (False, RTM_DELADDR, 0))}
    return lambda is_wanted: netlink.send(requests[is_wanted])


def run_program(command: Sequence[str | Path], output: int) -> None:
    """With less ado than `subprocess`, whose own work would be a third of the time."""
    process = os.posix_spawn(command[0], tuple(command), os.environ,
                             file_actions=[(os.POSIX_SPAWN_DUP2, output, 1)])
    assert os.waitpid(process, 0)[1] == 0, f"{command} failed"
