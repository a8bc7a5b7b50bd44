"""Starts the longest tests first, so that no worker is still busy long after the others."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest
from xdist.scheduler import LoadScheduling  # type: ignore[import]

DURATIONS = Path(__file__).parents[1] / "durations.txt"
QUICK = 5  # seconds. Shorter tests are not listed


def name_of(nodeid: str) -> str:
    """The same for all cases of a test."""
    return nodeid.removeprefix("tests/system/").partition("[")[0]


def read_durations() -> dict[str, int]:
    return {name: int(seconds)
            for name, seconds in map(str.split, DURATIONS.read_text().splitlines())}


def record_durations(reports: Iterable[pytest.TestReport]) -> None:
    """A test that did not run keeps its time, while its file exists."""
    measured = {name_of(report.nodeid): round(report.duration)
                for report in sorted(reports, key=lambda report: float(report.duration))}
    DURATIONS.write_text("".join(
        f"{name} {seconds}\n" for name, seconds in sorted((read_durations() | measured).items())
        if seconds >= QUICK and (DURATIONS.parent / name.partition("::")[0]).exists()))


class LongestFirst(LoadScheduling):  # type: ignore[misc]
    """A worker always holds its next test too. So it gets the longest and the shortest by turns,
    and no long test waits behind another."""

    def __init__(self, config: pytest.Config, log: Any) -> None:
        super().__init__(config, log)
        self.collection: list[str] | None = None
        self.has_long_test: dict[Any, bool] = {}

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            tests = self.collection = next(iter(self.node2collection.values()))
            seconds = read_durations()
            self.pending[:] = sorted(range(len(tests)),
                                     key=lambda index: -seconds.get(name_of(tests[index]), 0))
        for node in 3 * self.nodes:  # two tests each, or word that there are no more
            self.check_schedule(node)

    def check_schedule(self, node: Any, duration: float = 0) -> None:
        if node.shutting_down:
            return
        if not self.pending:
            node.shutdown()
        elif len(self.node2pending[node]) < 2:
            self.has_long_test[node] = not self.has_long_test.get(node)
            index = self.pending.pop(0 if self.has_long_test[node] else -1)
            self.node2pending[node].append(index)
            node.send_runtest_some([index])
