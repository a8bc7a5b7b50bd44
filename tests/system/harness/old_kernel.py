"""Runs a command as on Linux before 6.15, which lacks the socket option TCP_RTO_MAX_MS."""

import ctypes
import errno
import os
import platform
import socket
import struct
import sys

ON_AN_OLD_KERNEL = [sys.executable, "-I", __file__]

TCP_RTO_MAX_MS = 44
SETSOCKOPT = {"x86_64": 54, "aarch64": 208}
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
ALLOW, FAIL = 0x7fff0000, 0x00050000


def _seccomp_filter() -> list[tuple[int, int, int, int]]:
    # By offset in struct seccomp_data: the call, and its second and third arguments.
    wanted = {0: SETSOCKOPT[platform.machine()], 24: socket.IPPROTO_TCP, 32: TCP_RTO_MAX_MS}
    code = []
    for offset, value in wanted.items():
        code += [(LOAD, 0, 0, offset), (JUMP_IF_EQUAL, 1, 0, value), (RETURN, 0, 0, ALLOW)]
    return [*code, (RETURN, 0, 0, FAIL | errno.ENOPROTOOPT)]


def _main() -> None:
    code = _seccomp_filter()
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in code))
    program = struct.pack("HP", len(code), ctypes.addressof(packed))
    libc = ctypes.CDLL(None)
    assert libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    assert libc.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) == 0
    with socket.socket() as tcp:
        assert libc.setsockopt(tcp.fileno(), socket.IPPROTO_TCP, TCP_RTO_MAX_MS,
                               struct.pack("i", 1000), 4) != 0
    os.execv(sys.argv[1], sys.argv[1:])


if __name__ == "__main__":
    _main()
