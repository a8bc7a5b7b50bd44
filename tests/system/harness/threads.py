"""Stopping one thread of a daemon that the test started, while its others run on."""

import contextlib
import os
import platform
from collections.abc import Iterator
from pathlib import Path

from .network import LIBC
from .waiting import wait_for

PTRACE_DETACH = 17
PTRACE_SYSCALL = 24
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL
SENDTO = {"x86_64": "44", "aarch64": "206"}


def threads_named(process: int, name: str) -> set[int]:
    found = set()
    for task in Path(f"/proc/{process}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # it has just ended
            if (task / "comm").read_text().strip() == name:
                found.add(int(task.name))
    return found


def _state(thread: int) -> str:
    return Path(f"/proc/{thread}/status").read_text().split("\nState:\t")[1][0]


def is_asleep(thread: int) -> bool:
    return _state(thread) == "S"


def is_at_work(process: int, name: str) -> bool:
    """A thread of that name runs, or waits for a core, a disk or frozen_thread()."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # it has just ended
        return any(_state(thread) in "RDt" for thread in threads_named(process, name))
    return False


def frozen_thread(process: int, name: str) -> contextlib.AbstractContextManager[None]:
    """It is stopped while it sleeps, and so holds no lock that the others need."""
    thread = min(threads_named(process, name))
    wait_for(lambda: is_asleep(thread), f"the thread {name} to sleep")
    return frozen_task(thread)


def run_to_send(thread: int, least_bytes: int, most_bytes: int = 1 << 30) -> None:
    """A frozen thread goes on until it is about to send that much at once."""
    while True:
        LIBC.ptrace(PTRACE_SYSCALL, thread, None, None)
        os.waitpid(thread, WAIT_FOR_THREADS)
        call = Path(f"/proc/{thread}/syscall").read_text().split()
        if call[0] == SENDTO[platform.machine()] and least_bytes <= int(call[3], 16) <= most_bytes:
            return


@contextlib.contextmanager
def frozen_task(thread: int) -> Iterator[None]:
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if LIBC.ptrace(request, thread, None, None) != 0:
            raise ProcessLookupError(f"cannot stop thread {thread}")
    os.waitpid(thread, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        LIBC.ptrace(PTRACE_DETACH, thread, None, None)
