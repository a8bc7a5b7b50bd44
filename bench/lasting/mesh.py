"""The daemons of a lab scenario, on loopback."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from harness.waiting import wait_for

from .origins import CUSTOMER_ASN, Customer, read_origins
from .policies import PREFIX_LISTS, rules_of

PORT = 1179
ROLES = {"provider-of": ("customer", "provider"), "peer": ("peer", "peer"), "internal": ("", "")}


@dataclass
class Daemon:
    name: str
    asn: int
    address: str
    neighbors: list[tuple["Daemon", str]] = field(default_factory=list, repr=False)
    pid: int = 0

    @property
    def customers_address(self) -> str:
        return self.address.replace("127.1.", "127.2.", 1)


@dataclass
class Cost:
    cpu_s: float
    megabytes: float  # sent


class Mesh:
    def __init__(self, folder: Path, programs: Path, policies: list[str]) -> None:
        self.folder, self.programs, self.policies = folder, programs, policies
        self.daemons = {name: Daemon(name, int(asn), f"127.1.{at // 200}.{at % 200 + 1}")
                        for at, (name, asn) in enumerate(self.fields("routers"))}
        for one, other, kind in self.fields("sessions"):
            self.daemons[one].neighbors.append((self.daemons[other], ROLES[kind][0]))
            self.daemons[other].neighbors.append((self.daemons[one], ROLES[kind][1]))
        self.members: dict[int, list[Daemon]] = {}
        for daemon in self.daemons.values():
            self.members.setdefault(daemon.asn, []).append(daemon)
        self.origins = read_origins(folder / "prefixes", list(self.members))

    def fields(self, file: str) -> list[list[str]]:
        return [line.split() for line in (self.folder / file).read_text().splitlines()]

    def _config(self, daemon: Daemon) -> str:
        rank = list(self.members).index(daemon.asn)
        rules = {key: rules_of(rank, self.policies, key) for key in ("in", "out")}
        text = (f'[router]\nasn = {daemon.asn}\nid = "{daemon.address}"\n'
                f'listen = ["{daemon.address}:{PORT}"]\ncontrol = "{daemon.name}.sock"\n'
                f'originate_file = "as{daemon.asn}"\n')
        for other, role in daemon.neighbors:
            text += (f'[[neighbor]]\nname = "{other.name}"\naddress = "{other.address}"\n'
                     f'port = {PORT}\nlocal_address = "{daemon.address}"\nasn = {other.asn}\n'
                     'bfd = false\nhold_time = 0\n')
            if role:
                text += f'relationship = "{role}"\nmax_prefixes = 16000000\n'
                text += 'import = "in"\n' if rules["in"] else ""
                text += 'export = "out"\n' if rules["out"] else ""
        text += (f'[[neighbor]]\naddress = "{daemon.customers_address}"\nasn = {CUSTOMER_ASN}\n'
                 'relationship = "customer"\npassive = true\nhold_time = 0\nbfd = false\n'
                 'max_prefixes = 16000000\nexport = [{ then = "reject" }]\n')
        return text + "".join(rules.values()) + (PREFIX_LISTS if self.policies else "")

    def start(self, cleanup: contextlib.ExitStack) -> None:
        for asn, origin in self.origins.items():
            origin.write_list(self.folder / f"as{asn}")
        for daemon in self.daemons.values():
            config = self.folder / f"{daemon.name}.conf"
            config.write_text(self._config(daemon))
            with config.with_suffix(".log").open("w") as log:
                process = cleanup.enter_context(subprocess.Popen(
                    [self.programs / "kestreld", "--config", config], stderr=log))
            cleanup.callback(process.kill)
            daemon.pid = process.pid
        wait_for(lambda: all((self.folder / f"{name}.sock").exists() for name in self.daemons),
                 "the daemons to start", 120)
        for asn, origin in self.origins.items():
            first = self.members[asn][0]
            if origin.has_customer:
                origin.customer = Customer(first.customers_address, (first.address, PORT))
                origin.send()

    def control(self, commands: Iterable[tuple[Daemon, list[str]]]) -> list[bytes]:
        def run(command: tuple[Daemon, list[str]]) -> bytes:
            socket = self.folder / f"{command[0].name}.sock"
            return subprocess.check_output(
                [self.programs / "kestrelctl", "--json", "--socket", socket, *command[1]])
        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(run, commands))

    def follow_origins(self) -> None:
        for origin in self.origins.values():
            origin.send()
        self.control((daemon, ["reload", "--force"]) for asn, origin in self.origins.items()
                     if origin.write_list(self.folder / f"as{asn}") for daemon in self.members[asn])

    def sessions_around(self, members: set[int]) -> list[tuple[Daemon, str]]:
        """Both ends of each."""
        return [(daemon, other.name) for daemon in self.daemons.values()
                for other, _ in daemon.neighbors
                if (daemon.asn in members) != (other.asn in members)]

    def spent(self) -> Cost:
        nanoseconds = sum(int(thread.read_text().split()[0]) for daemon in self.daemons.values()
                          for thread in Path(f"/proc/{daemon.pid}/task").glob("*/schedstat"))
        loopback = Path("/proc/self/net/dev").read_text().split("lo:")[1]
        return Cost(nanoseconds / 1e9, int(loopback.split()[0]) / 1e6)

    def spent_until_quiet(self, before: Cost) -> Cost:
        """Until the mesh has sent less than 20 kB in 3 s."""
        recent = [self.spent()]
        while len(recent) < 7 or recent[-1].megabytes - recent[-7].megabytes > 0.02:
            time.sleep(0.5)
            recent.append(self.spent())
        return Cost(recent[-6].cpu_s - before.cpu_s, recent[-6].megabytes - before.megabytes)

    def mebibytes_a_daemon(self) -> float:
        def pss(daemon: Daemon) -> int:
            rollup = Path(f"/proc/{daemon.pid}/smaps_rollup").read_text()
            return int(rollup.split("Pss:")[1].split()[0])
        return sum(map(pss, self.daemons.values())) / 1024 / len(self.daemons)

    def routes(self) -> int:
        """Of all daemons together."""
        summaries = self.control((daemon, ["show", "summary"]) for daemon in self.daemons.values())
        return sum(int(json.loads(summary)["routes"]) for summary in summaries)
