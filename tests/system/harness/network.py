"""A private Ethernet for one test. Each host on it is a network namespace of its own."""

import contextlib
import ctypes
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from .waiting import PATIENCE, wait_for

CLONE_NEWNS = 0x20000
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
PR_SET_THP_DISABLE = 41
IFA_F_TENTATIVE = 0x40
RTF_LOCAL = 0x80000000
LIBC = ctypes.CDLL(None, use_errno=True)

Command = Sequence[str | Path]


def _checked(result: int, call: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{call}: {os.strerror(ctypes.get_errno())}")


def enter_user_namespace() -> None:
    """Makes this process root over the namespaces that it creates, whoever started it."""
    user, group = os.getuid(), os.getgid()
    _checked(LIBC.unshare(CLONE_NEWUSER), "creating a user namespace")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    _checked(LIBC.unshare(CLONE_NEWNET), "creating a network namespace")
    os.environ["PATH"] += ":/usr/sbin:/sbin"


def keep_temporary_files_in_memory() -> None:
    """Many tests at once stall a real disk for each other. A test of a slow disk brings its own."""
    _checked(LIBC.unshare(CLONE_NEWNS), "creating a mount namespace")
    _checked(LIBC.mount(b"tests", b"/dev/shm", b"tmpfs", 0, None), "mounting a tmpfs")
    tempfile.tempdir = os.environ["TMPDIR"] = "/dev/shm"


@contextlib.contextmanager
def small_pages() -> Iterator[None]:
    """Processes started meanwhile get no huge pages, so their memory grows by 4 KiB, not 2 MiB."""
    _checked(LIBC.prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), "prctl")
    try:
        yield
    finally:
        _checked(LIBC.prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0), "prctl")


class Namespace:
    def __init__(self) -> None:
        with _returning():
            _checked(LIBC.unshare(CLONE_NEWNET), "creating a network namespace")
            self.descriptor = _open_current_namespace()
            # With [fib], a host that does not forward offers no transit routes. One that does
            # heeds router advertisements only with accept_ra = 2.
            for setting, value in [("ipv4/ip_forward", 1), ("ipv6/conf/all/forwarding", 1),
                                   ("ipv6/conf/default/accept_ra", 2)]:
                Path("/proc/sys/net", setting).write_text(str(value))

    def close_with(self, cleanup: contextlib.ExitStack) -> None:
        cleanup.callback(os.close, self.descriptor)
        # A thread may outlive its test, and the next test's namespace gets the same number.
        cleanup.callback(setattr, self, "descriptor", -1)

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """Sockets and processes that this thread creates meanwhile belong to the namespace."""
        with _returning():
            _checked(LIBC.setns(self.descriptor, CLONE_NEWNET), "setns")
            yield

    def attempt(self, *command: str | Path, stdin: str = "") -> subprocess.CompletedProcess[str]:
        with self.entered():
            return subprocess.run(command, input=stdin, text=True, capture_output=True,
                                  timeout=5 * PATIENCE)

    def run(self, *command: str | Path, stdin: str = "") -> str:
        result = self.attempt(*command, stdin=stdin)
        assert result.returncode == 0, f"{command} failed: {result.stderr}{result.stdout}"
        return result.stdout

    def ip(self, *commands: str) -> None:
        """The IPv6 addresses that it adds skip duplicate detection, and work when it returns."""
        script, added = re.subn(r"(?m)^address (add|replace) \S*:.*", r"\g<0> nodad",
                                "\n".join(commands))
        self.run("ip", "-batch", "-", stdin=script)
        if added:
            wait_for(self._addresses_have_routes, "Linux to finish adding an address")

    def wait_until_carrier_is_noticed(self, interface: str) -> None:
        """Linux acts on a new carrier later, and until then may drop packets and refuse routes."""
        def is_noticed() -> bool:
            link = self.run("ip", "link", "show", "dev", interface)
            return "LOWER_UP" not in link or "NO-CARRIER" not in link
        wait_for(is_noticed, f"Linux to notice the carrier of {interface}")

    def add_tentative_address(self, address: str, interface: str) -> None:
        """Duplicate detection goes on for ten minutes."""
        with self.entered():
            for key, value in (("accept_dad", "1"), ("dad_transmits", "600")):
                Path("/proc/sys/net/ipv6/conf", interface, key).write_text(value)
        self.run("ip", "address", "add", address, "dev", interface)

    def _ipv6_addresses(self) -> set[str]:
        """In hexadecimal, without the tentative ones."""
        return {fields[0] for fields in self._table("if_inet6")
                if not int(fields[4], 16) & IFA_F_TENTATIVE}

    def _addresses_have_routes(self) -> bool:
        return self._ipv6_addresses() <= {fields[0] for fields in self._table("ipv6_route")
                                          if int(fields[8], 16) & RTF_LOCAL}

    def _table(self, name: str) -> list[list[str]]:
        with self.entered():
            text = Path("/proc/thread-self/net", name).read_text()
        return [line.split() for line in text.splitlines()]


def _open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _returning() -> Iterator[None]:
    home = _open_current_namespace()
    try:
        yield
    finally:
        _checked(LIBC.setns(home, CLONE_NEWNET), "setns")
        os.close(home)


class Host(Namespace):
    """Host N has 10.0.0.N/24 and fd00::N/64 on eth0, and a folder for its files."""

    def __init__(self, number: int, folder: Path, cleanup: contextlib.ExitStack) -> None:
        super().__init__()
        self.ipv4 = f"10.0.0.{number}"
        self.ipv6 = f"fd00::{number}"
        self.folder = folder
        self.log = folder / "log"
        self.cleanup = cleanup  # run in reverse when the test ends
        self.processes: list[subprocess.Popen[bytes]] = []
        folder.mkdir()
        self.close_with(cleanup)
        cleanup.callback(self._print_log)

    def address(self, version: int) -> str:
        return self.ipv4 if version == 4 else self.ipv6

    def has_link_local_address(self) -> bool:
        return (any(address.startswith("fe80") for address in self._ipv6_addresses())
                and self._addresses_have_routes())

    def write(self, name: str, text: str) -> Path:
        """Replaces a file in one step, so that a daemon never reads half of it."""
        draft = self.folder / f"{name}.new"
        draft.write_text(text)
        return draft.replace(self.folder / name)

    def start(self, command: Command,
              environment: Mapping[str, str] | None = None) -> subprocess.Popen[bytes]:
        with self.entered(), self.log.open("ab") as log:
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command], cwd=self.folder,
                env={**os.environ, **(environment or {})}, start_new_session=True,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.cleanup.callback(_kill_group, process)
        self.processes.append(process)
        return process

    def _print_log(self) -> None:
        if self.log.exists():
            lines = self.log.read_text(errors="replace").splitlines()
            print(f"--- log of {self.ipv4}", *(line[:300] for line in lines[-40:]), sep="\n")


def _kill_group(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Network(contextlib.ExitStack):
    """Leaving it ends every process on it, and prints their logs for pytest to show on failure."""

    def __init__(self) -> None:
        super().__init__()
        # Not pytest's tmp_path, which is too long for a Unix socket's name.
        self.folder = Path(tempfile.mkdtemp(prefix="kestrel-"))
        self.callback(shutil.rmtree, self.folder)
        self.switch = Namespace()
        self.switch.close_with(self)
        self.switch.ip("link add switch up type bridge mcast_snooping 0")
        self._hosts = 0

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *details: Any) -> None:  # type: ignore[override]  # hides no exception
        super().__exit__(*details)

    def host(self) -> Host:
        self._hosts += 1
        host = Host(self._hosts, self.folder / str(self._hosts), self)
        with host.entered():
            Path("/proc/sys/net/ipv6/conf/default/accept_dad").write_text("0")
        self.switch.ip(f"link add port{self._hosts} up master switch type veth peer name eth0 "
                       f"netns /proc/{os.getpid()}/fd/{host.descriptor}")
        host.ip("link set lo up", "link set eth0 up", f"address add {host.ipv4}/24 dev eth0",
                f"address add {host.ipv6}/64 dev eth0")
        wait_for(host.has_link_local_address, "Linux to finish bringing the link up")
        self.switch.wait_until_carrier_is_noticed(f"port{self._hosts}")
        return host
