"""A metered router in one network namespace, and its neighbors in another."""

import argparse
import contextlib
import json
import os
import resource
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from ipaddress import IPv4Address, IPv6Address
from pathlib import Path
from typing import NamedTuple

from forwarding.testbed import logs_only_on_failure
from harness.network import Host, Network
from harness.paths import KESTRELCTL, KESTRELD, REPOSITORY
from harness.waiting import wait_for

# As in bench/router/workload/plan.hpp.
ROUTER_ASN = 999
ROUTER = ("10.0.0.1", "fd00::1")
FIRST_HOST = 0x10001


def program(name: str) -> Path:
    """An older build under test may lack it."""
    return next(path for folder in (KESTRELD.parent, REPOSITORY / "build" / "bin")
                if (path := folder / name).exists())


def address(neighbor: int, ipv6: int = 0) -> str:
    return str((IPv6Address("fd00::") if ipv6 else IPv4Address("10.0.0.0")) + FIRST_HOST + neighbor)


def report(step: str, **figures: float) -> None:
    line = json.dumps({"step": step, **{name: round(value, 3) for name, value in figures.items()}})
    os.write(1, f"{line}\n".encode())  # the harness's logs take sys.stdout


def cpu_seconds(process: int) -> float:
    return time.clock_gettime(~process << 3 | 2)


def mebibytes(process: int, field: str) -> int:
    return int(Path(f"/proc/{process}/status").read_text().split(f"{field}:")[1].split()[0]) // 1024


@contextlib.contextmanager
def profiled(process: int, folder: Path, is_wanted: bool) -> Iterator[None]:
    if not is_wanted:
        yield
        return
    with subprocess.Popen(["perf", "record", "-qF999", "-m8", "-p", str(process),
                           "-o", folder / "perf.data"]) as profiler:
        time.sleep(1)
        try:
            yield
        finally:
            profiler.terminate()


@contextlib.contextmanager
def large_network() -> Iterator[Network]:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with logs_only_on_failure(), Network() as network:
        yield network


def make_lan(network: Network, addresses: Iterable[str]) -> tuple[Host, Host]:
    """The router's host, and that of the neighbors with these addresses."""
    host, far = network.host(), network.host()
    host.ip("link delete eth0",
            "link add lan up address 2:0:0:0:0:1 type veth peer name lan address "
            f"2:0:0:0:0:2 netns /proc/{os.getpid()}/fd/{far.descriptor}",
            f"address add {ROUTER[0]}/8 dev lan", f"address add {ROUTER[1]}/64 dev lan",
            *(f"neighbor add {one} lladdr 2:0:0:0:0:2 dev lan" for one in addresses))
    far.ip("link delete eth0", "link set lan up", "address add 10.0.0.2/24 dev lan",
           "address add fd00::2/120 dev lan", "route add local 10.1.0.0/16 dev lo",
           "route add local fd00::1:0/112 dev lo",
           *(f"neighbor add {one} lladdr 2:0:0:0:0:1 dev lan" for one in ROUTER))
    return host, far


class Status(NamedTuple):
    up: float
    feeding: float
    lost: float
    bytes: float
    now: float
    last_update: float
    longest_silence: float


class Rig:
    router: subprocess.Popen[bytes]

    def __init__(self, network: Network, options: argparse.Namespace, neighbors: int) -> None:
        self.options = options
        self.host, far = make_lan(
            network, [address(index, ipv6) for index in range(neighbors) for ipv6 in (0, 1)])
        self.socket = self.host.folder / "control"
        self.control: list[str | Path] = (
            [options.bird.with_name("birdcl"), "-s", self.socket] if options.bird
            else [KESTRELCTL, "--socket", self.socket])
        self.probing: tuple[int, int] | None = None  # the sessions that send and time them
        with far.entered():
            self.speakers = network.enter_context(subprocess.Popen(
                [program("bench-speakers"), f"--threads={options.neighbor_threads}"],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))

    def config_head(self) -> str:
        if not self.options.bird:
            return (f'[router]\nasn = {ROUTER_ASN}\nid = "{ROUTER[0]}"\n'
                    f'control = "{self.socket}"\nhold_time = {self.options.hold}\n')
        threads = self.options.threads
        return (f"thread group worker {{ threads {threads}; default; }}\n" if threads else "") + (
            f"log stderr {{ error, fatal, bug }}; router id {ROUTER[0]}; protocol device {{}}\n")

    def start(self, config: str) -> None:
        path = self.host.write("router.conf", self.config_head() + config)
        command = ([self.options.bird, "-f", "-c", path, "-s", self.socket] if self.options.bird
                   else [KESTRELD, "--config", path])
        began = time.monotonic()
        self.router = self.host.start(
            ["taskset", "-c", self.options.cores, *command] if self.options.cores else command)

        def answers() -> bool:
            assert self.router.poll() is None, "the router has ended"
            return self.host.attempt(*self.control, "show",
                                     "status" if self.options.bird else "summary").returncode == 0
        wait_for(answers, "the router to answer", self.options.limit)
        report("start", seconds=time.monotonic() - began, cpu=self.cpu(),
               mib=mebibytes(self.router.pid, "VmHWM"))

    def command(self, *words: str) -> None:
        subprocess.run([*self.control, *words], stdout=subprocess.DEVNULL, check=True)

    def tell(self, *words: object) -> list[str]:
        assert self.speakers.stdout
        print(*words, file=self.speakers.stdin, flush=True)
        return self.speakers.stdout.readline().split()

    def status(self) -> Status:
        return Status(*map(float, self.tell("status")))

    def feed(self, sessions: Iterable[int], folder: Path) -> None:
        """Opens the sessions too."""
        sessions = list(sessions)
        self.tell("feed", *(word for one in sessions for word in (one, folder / f"feed-{one}")))
        self.tell("open", *sessions)

    def cpu(self, process: int | None = None) -> float:
        return cpu_seconds(process or self.router.pid)

    def _main_thread_cpu(self) -> float:
        return int(Path(f"/proc/{self.router.pid}/schedstat").read_text().split()[0]) / 1e9

    def step(self, name: str, action: Callable[[], object], probes_a_second: int = 50) -> None:
        """Times the action until the last UPDATE at any neighbor, and single changes meanwhile."""
        Path(f"/proc/{self.router.pid}/clear_refs").write_text("5")
        with profiled(self.router.pid, self.options.folder, name == self.options.profile):
            cpu, main, theirs = self.cpu(), self._main_thread_cpu(), self.cpu(self.speakers.pid)
            self.tell("mark")
            if self.probing:
                self.tell("probe", *self.probing, 1_000_000 // probes_a_second)
            action()
            acted = self.status().now
            status, cpu_then, main_then = self._wait_for_quiet()
        delays = sorted(map(float, self.tell("delays"))) or [0]
        report(name, seconds=status.last_update, action=acted, cpu=cpu_then - cpu,
               main_thread=main_then - main, neighbors_cpu=self.cpu(self.speakers.pid) - theirs,
               mib=mebibytes(self.router.pid, "VmHWM"), sent_gb=status.bytes / 1e9,
               silence=status.longest_silence, median_probe=delays[len(delays) // 2],
               slowest_probe=delays[-1])

    def _wait_for_quiet(self) -> tuple[Status, float, float]:
        """Also gives both CPU times as they were just after the last UPDATE."""
        last_update, times = -1.0, (0.0, 0.0)
        while True:
            before = self.cpu()
            time.sleep(0.05)
            status = self.status()
            assert not status.lost, f"{status.lost:.0f} sessions were lost"
            assert status.now < self.options.limit, "the router did not finish"
            if status.last_update != last_update or status.feeding:
                last_update, active = status.last_update, status.now
                times = self.cpu(), self._main_thread_cpu()
            elif status.now > active + 1:
                self.tell("stop-probes")
                if (status.now > active + 1.3 and self._is_idle(self.cpu() - before)
                        and self.status().last_update == last_update
                        and "-1" not in self.tell("delays")):
                    return status, *times

    def _is_idle(self, cpu_just_used: float) -> bool:
        if self.options.bird:
            return cpu_just_used < 0.005
        summary = json.loads(self.host.run(*self.control, "--json", "show", "summary"))
        return bool(summary["settled"])

    def check(self, expected: Mapping[int, int]) -> None:
        """Compares the digests of these sessions' tables."""
        held = self.tell("tables")
        wrong = [one for one, digest in expected.items() if int(held[one]) != digest % 2**64]
        assert not wrong, f"{len(wrong)} sessions have wrong routes, such as {wrong[:10]}"


@contextlib.contextmanager
def make_rig(options: argparse.Namespace, neighbors: int) -> Iterator[Rig]:
    with large_network() as network:
        yield Rig(network, options, neighbors)
