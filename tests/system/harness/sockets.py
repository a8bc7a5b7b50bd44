"""Reads the options of a running daemon's sockets."""

import os
import socket

from harness.kestrel import Kestrel
from harness.network import LIBC

PIDFD_GETFD = 438
TCP_USER_TIMEOUT = 18


def user_timeouts(kestrel: Kestrel) -> list[int]:
    """Of the daemon's TCP connections."""
    process, found = os.pidfd_open(kestrel.process.pid), []
    for name in os.listdir(f"/proc/{kestrel.process.pid}/fd"):
        copy = LIBC.syscall(PIDFD_GETFD, process, int(name), 0)
        if copy < 0:
            continue
        if os.readlink(f"/proc/self/fd/{copy}").startswith("socket:"):
            with socket.socket(fileno=os.dup(copy)) as own:
                if own.proto == socket.IPPROTO_TCP and not own.getsockopt(socket.SOL_SOCKET,
                                                                          socket.SO_ACCEPTCONN):
                    found.append(own.getsockopt(socket.IPPROTO_TCP, TCP_USER_TIMEOUT))
        os.close(copy)
    os.close(process)
    return found
