"""A kestreld, configured through its file and observed through kestrelctl."""

import contextlib
import json
import os
import re
import resource
import signal
import subprocess
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from .network import Command, Network
from .paths import KESTRELCTL, KESTRELD
from .router import AsPath, Router
from .threads import is_at_work
from .waiting import PATIENCE, wait_equal, wait_for

Record = dict[str, Any]


def _toml_table(header: str, keys: Mapping[str, object]) -> str:
    # JSON's numbers, strings, booleans and arrays are also TOML's.
    return f"{header}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


class Kestrel(Router):
    """Edit `settings`, `neighbors` and `more_config`, then start() or reload().

    A daemon that still runs when the test ends must stop cleanly, or the test fails.
    """

    process: subprocess.Popen[bytes]

    def __init__(self, network: Network, asn: int = 64500, **settings: object) -> None:
        super().__init__(network, asn)
        self.socket = self.host.folder / "control"
        self.settings: Record = {"asn": asn, "id": self.id, "control": str(self.socket), **settings}
        self.neighbors: list[Record] = []
        self.more_config = ""

    def add_neighbor(self, other: Router, relationship: str | None, **keys: object) -> Record:
        """`relationship` is what the other is to us, or None within our own AS."""
        neighbor: Record = {"address": other.address, "asn": other.asn, **keys}
        if relationship:
            neighbor["relationship"] = relationship
        self.neighbors.append(neighbor)
        return neighbor

    def write_config(self) -> Path:
        tables = [_toml_table("[router]", self.settings),
                  *(_toml_table("[[neighbor]]", neighbor) for neighbor in self.neighbors)]
        return self.host.write("kestrel.toml", "\n".join([*tables, self.more_config]))

    def launch(self, wrapper: Command = (), environment: Mapping[str, str] | None = None) -> None:
        self.process = self.host.start([*wrapper, KESTRELD, "--config", self.write_config()],
                                       environment)
        self.host.cleanup.callback(self._stop_if_not_stopped, self.process)

    def start(self, wrapper: Command = ()) -> None:
        self.launch(wrapper)
        wait_for(self.answers, "kestreld to answer")

    def answers(self) -> bool:
        assert self.process.poll() is None, f"kestreld ended:\n{self.log()}"
        return self.attempt("show", "summary").returncode == 0

    def stop(self) -> None:
        self.process.send_signal(signal.SIGTERM)
        assert self.process.wait(PATIENCE) == 0, f"kestreld failed:\n{self.log()[-4000:]}"

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def _stop_if_not_stopped(self, process: subprocess.Popen[bytes]) -> None:
        if process.returncode is None:
            process.send_signal(signal.SIGCONT)
            process.send_signal(signal.SIGINT)  # with the next signal, this skips the drain
            self.stop()

    def reload(self, *options: str) -> None:
        self.write_config()
        self.ctl("reload", *options)

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        return self.host.attempt(KESTRELCTL, "--socket", self.socket, *words)

    def ctl(self, *words: str) -> str:
        return self.host.run(KESTRELCTL, "--socket", self.socket, *words)

    def query(self, *words: str) -> list[Record]:
        return [json.loads(line) for line in self.ctl("--json", *words).splitlines()]

    def summary(self) -> Record:
        return self.query("show", "summary")[0]

    def neighbor(self, other: Router) -> Record:
        return next(neighbor for neighbor in self.query("show", "neighbors")
                    if neighbor["address"] in (other.host.ipv4, other.host.ipv6))

    def paths(self, *words: str) -> dict[str, AsPath]:
        return {route["prefix"]: tuple(route["as_path"]) for route in self.query("show", *words)}

    def routes(self) -> dict[str, AsPath]:
        return self.paths("routes")

    def wait_established(self, *others: Router) -> None:
        for other in others:
            wait_equal(lambda: self.neighbor(other)["state"], "established")

    def wait_settled(self) -> None:
        wait_equal(lambda: self.summary()["settled"], True)

    def assert_never_reset(self, *others: Router) -> None:
        for other in others:
            neighbor = self.neighbor(other)
            assert (neighbor["state"], neighbor["established_count"]) == ("established", 1), \
                neighbor

    def log(self) -> str:
        """All that it has logged so far. A thread writes the file, and lags if the disk is busy."""
        for process in self.host.processes:
            if process.returncode is None:
                wait_for(lambda: not is_at_work(process.pid, "log"), "the log to be written")
        return self.host.log.read_text()

    def memory_kib(self) -> int:
        """Resident memory, less the program's own code."""
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.findall(r"RssAnon:\s*(\d+)", status)[0])

    def leave_memory(self, room: int, before_margin: bool = False) -> None:
        """Sets its limit, or the start of its margin, so many bytes above what it has now."""
        time.sleep(1)  # a thread may still be starting, and its stack counts
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        limit = (int(re.findall(r"VmData:\s*(\d+)", status)[0]) << 10) + room
        if before_margin:
            limit += max(limit // 7, 8 << 20)
        resource.prlimit(self.process.pid, resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
        for _ in range(3):  # it reads the limits each second, while it has something to do
            time.sleep(0.6)
            self.summary()

    def cpu_seconds(self) -> float:
        nanoseconds = Path(f"/proc/{self.process.pid}/schedstat").read_text().split()[0]
        return int(nanoseconds) / 1e9

    def descriptors(self) -> list[str]:
        """What each of them is open on."""
        targets = []
        for descriptor in Path(f"/proc/{self.process.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):  # it has just been closed
                targets.append(os.readlink(descriptor))
        return targets
