"""Starts the router and its neighbors, and times the steps."""

import argparse
import json
import subprocess
import time
from collections.abc import Callable
from ipaddress import IPv4Address
from pathlib import Path
from typing import NamedTuple

from exchange.rig import address, cpu_seconds, make_lan, mebibytes, profiled, program, report
from harness.network import Network
from harness.paths import KESTRELCTL, KESTRELD
from harness.waiting import wait_for

from . import configs, table

FIRST_OWN_ADDRESS = IPv4Address("10.2.0.1")
QUERIES = ("show routes", "show route 20.0.0.1", "dump mrt --best", "dump mrt", "reload")


class Status(NamedTuple):
    up: float
    feeding: float
    wrong: float
    lost: float
    bytes: float
    updates: float
    now: float
    last_update: float
    silence: float


def kept(path: Path, make: Callable[[], bytes]) -> Path:
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(make())
    return path.resolve()


def on_cores(cores: str | None, *command: str | Path) -> list[str | Path]:
    return ["taskset", "-c", cores, *command] if cores else list(command)


class Load:
    router: subprocess.Popen[bytes]

    def __init__(self, network: Network, options: argparse.Namespace) -> None:
        self.options = options
        sessions = options.feeds + options.clients + 1
        self.host, far = make_lan(network, [address(session) for session in range(sessions)])
        self.plan = configs.Plan(options, self.host.folder)
        if options.own_address:
            self.host.ip(*(f"address add {FIRST_OWN_ADDRESS + session}/8 dev lan"
                           for session in self.plan.receivers))
            far.ip("route add 10.2.0.0/16 via 10.0.0.1")
        routes = (kept(options.folder / "table", lambda: table.real_table(options.data))
                  if options.data else kept(options.folder / f"table-{options.prefixes}",
                                            lambda: table.made_up_table(options.prefixes)))
        settings = [f"--{name}={getattr(options, name)}"
                    for name in ("feeds", "clients", "checked", "threads", "share")]
        settings += [f"--{name.replace('_', '-')}" for name in ("add_path", "own_address", "ipv6")
                     if getattr(options, name)]
        with far.entered():
            self.neighbors = network.enter_context(subprocess.Popen(
                on_cores(options.their_cores, program("bench-neighbors"), options.kind, routes,
                         *settings), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.prefixes, = self._answer()

    def _answer(self) -> list[float]:
        assert self.neighbors.stdout
        line = self.neighbors.stdout.readline()
        assert line, "the neighbors have ended"
        return [float(word) for word in line.split()]

    def tell(self, *words: object) -> list[float]:
        print(*words, file=self.neighbors.stdin, flush=True)
        return self._answer()

    def status(self) -> Status:
        return Status(*self.tell("status"))

    def control(self, *words: str, output: int = subprocess.PIPE) -> bytes:
        return subprocess.run([KESTRELCTL, "--socket", self.host.folder / "control", *words],
                              stdout=output, check=True).stdout

    def write_config(self) -> Path:
        options = self.options
        make = configs.bird if options.bird else configs.frr if options.frr else configs.kestrel
        self.tell("rules", options.rules, self.plan.edition)
        if "rpki" in options.steps:
            self.tell("roas", self.host.folder / "roas.json")
        return self.host.write("router.conf", "\n".join(make(self.plan)) + "\n")

    def start(self) -> None:
        options, config, folder = self.options, self.write_config(), self.host.folder
        command = ([options.bird, "-f", "-c", config, "-s", folder / "control"] if options.bird
                   else [options.frr, "-Z", "-S", "-P", "0", "-f", config, "-i", folder / "pid",
                         "--vty_socket", folder] if options.frr else [KESTRELD, "--config", config])
        self.router = self.host.start(on_cores(options.cores, *command))
        self.tell("open", self.plan.prober, self.plan.prober + 1)
        self.wait_until_up(1)

    def wait_until_up(self, sessions: int) -> None:
        def are_up() -> bool:
            assert self.router.poll() is None, "the router has ended"
            return self.status().up >= sessions
        wait_for(are_up, f"{sessions} sessions", self.options.limit)

    def is_settled(self) -> bool:
        return bool(self.options.bird or self.options.frr
                    or json.loads(self.control("--json", "show", "summary"))["settled"])

    def _cpu(self) -> tuple[float, float, float]:
        """Of the router, of the neighbors, and of the router's main thread."""
        main = int(Path(f"/proc/{self.router.pid}/schedstat").read_text().split()[0]) / 1e9
        return cpu_seconds(self.router.pid), cpu_seconds(self.neighbors.pid), main

    def _probe(self, is_on: bool) -> None:
        self.tell("probe", int(1e6 / self.options.probes) if is_on and self.options.probes else 0)

    def step(self, name: str, action: Callable[[], object]) -> None:
        """Times the action until the last UPDATE at any neighbor, and single changes meanwhile."""
        self.tell("expect")
        Path(f"/proc/{self.router.pid}/clear_refs").write_text("5")
        with profiled(self.router.pid, self.options.folder, name == self.options.profile):
            before = self._cpu()
            self.tell("mark")
            self._probe(True)
            action()
            acted = self.status().now
            status, after = self._wait_until_right(acted)
        median, p99, worst = self.tell("delays")
        more = {"dead_routes_until": self.tell("cleaned")[0]} if name == "drop" else {}
        report(name, seconds=status.last_update, action=acted, cpu=after[0] - before[0],
               main_thread_cpu=after[2] - before[2],
               neighbors_cpu=after[1] - before[1], mib=mebibytes(self.router.pid, "VmHWM"),
               sent_gb=status.bytes / 1e9, million_updates=status.updates / 1e6,
               silence=status.silence, median_probe=median, p99_probe=p99, slowest_probe=worst,
               **more)

    def _wait_until_right(self, acted: float) -> tuple[Status, tuple[float, ...]]:
        """Also gives the CPU times as they were just after the last UPDATE."""
        last_update, times, is_probing = -1.0, self._cpu(), True
        while True:
            time.sleep(0.05)
            status = self.status()
            if status.last_update != last_update:
                last_update, times = status.last_update, self._cpu()
            is_right = not status.wrong and not status.feeding
            if is_right == is_probing:  # no change is timed once the work is done
                is_probing = not is_right
                self._probe(is_probing)
            assert not status.lost, f"{status.lost:.0f} sessions were lost"
            if is_right and status.now > max(last_update, acted) + 1.5 and self.is_settled():
                return status, times
            assert mebibytes(self.router.pid, "VmRSS") < self.options.gib * 1024, "too much memory"
            assert status.now < acted + self.options.limit, f"{status.wrong:.0f} routes are wrong"

    def call_slowly(self) -> None:
        began, receivers = time.monotonic(), self.plan.receivers
        for index, session in enumerate(receivers):
            due = began + self.options.stagger * index / len(receivers)
            time.sleep(max(0, due - time.monotonic()))
            self.tell("feed" if session < self.options.feeds else "open", session, session + 1)

    def feed_all(self) -> None:
        feeds = self.options.feeds

        def are_counted() -> bool:
            lines = self.control("--json", "show", "neighbors").splitlines()[:feeds]
            return all(json.loads(line)["received"] > self.prefixes - feeds for line in lines)
        self.tell("feed", 0, feeds)
        if self.options.collector:
            wait_for(lambda: not self.status().feeding and are_counted(), "the feeds to be counted",
                     self.options.limit)

    def load(self) -> None:
        feeds = self.options.feeds
        self.tell("present", 0, feeds, int(not self.options.collector))
        if not self.options.stagger:
            self.tell("open", 0, self.plan.prober)
            self.wait_until_up(self.plan.prober + 1)
            self.step("load", self.feed_all)
            return
        if self.options.kind != "server":
            self.step("feeds", self.feed_all)
        self.step("stagger", self.call_slowly)

    def take_step(self, name: str) -> None:
        last = self.plan.prober - 1
        if name == "resend":
            self.tell("close", last, last + 1)
            time.sleep(1.5)
            self.step(name, lambda: self.tell("feed" if last < self.options.feeds else "open",
                                              last, last + 1))
        elif name in ("drop", "return"):
            self.tell("present", 0, 1, int(name == "return"))
            self.step(name, lambda: self.tell("close" if name == "drop" else "feed", 0, 1))
        elif name == "replay":
            options = self.options
            file = kept(options.folder / "replay", lambda: table.replay_file(options.data))
            self.tell("make-replay", file, options.laps)
            self.step(name, lambda: self.tell("replay"))
        elif name == "queries":
            for query in QUERIES:
                self.step(query, lambda: self.control(*query.split(), output=subprocess.DEVNULL))
        else:
            self.reload(name)

    def reload(self, name: str) -> None:
        if name == "export":
            self.plan.edition += 1
        elif name == "import":
            self.plan.is_first_feed_demoted = True
            self.tell("demote", 0)
        else:
            self.tell("invalid", 20)
        self.write_config()
        self.step(name, lambda: self.control("reload"))
