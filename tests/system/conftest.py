"""Fixtures of the system tests, which drive real programs over real sockets."""

import gc
import os
import resource
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from harness.network import Network, enter_user_namespace, keep_temporary_files_in_memory
from harness.paths import REPOSITORY, SANITIZED
from harness.schedule import LongestFirst, name_of, read_durations, record_durations

IN_VM = "KESTREL_IN_VM" in os.environ  # see vm/run.sh
collect_ignore = [] if IN_VM else ["vm"]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--full-size", action="store_true",
                     help="run the load tests at full size, and the timed ones, which takes "
                          "many quiet cores and minutes")
    parser.addoption("--routing-data", type=Path, default=REPOSITORY.parent / "shared" / "data",
                     help="the folder with mrt/ and pcap/; tests that need it skip without it")
    parser.addoption("--quick", action="store_true", help="leave out the tests in durations.txt")
    parser.addoption("--record-durations", action="store_true",
                     help="bring durations.txt up to date from this run")


def pytest_configure(config: pytest.Config) -> None:
    # Only a process without threads may do this. Parallel workers inherit it from their parent.
    if not hasattr(config, "workerinput"):
        if not IN_VM:  # `ip vrf exec` needs the real root
            enter_user_namespace()
        keep_temporary_files_in_memory()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.getoption("--quick"):
        slow = read_durations()
        items[:] = [item for item in items if name_of(item.nodeid) not in slow]


def pytest_xdist_make_scheduler(config: pytest.Config, log: Any) -> LongestFirst:
    return LongestFirst(config, log)


def pytest_terminal_summary(terminalreporter: Any, config: pytest.Config) -> None:
    if config.getoption("--record-durations") and not hasattr(config, "workerinput"):
        record_durations(report for outcome in ("passed", "xfailed", "xpassed")
                         for report in terminalreporter.getreports(outcome))


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("timed") and not item.config.getoption("--full-size"):
        pytest.skip("compares times, which needs a quiet machine (see --full-size)")
    for mark in ("heavy", "alone", "memory", "xfail"):
        if SANITIZED and item.get_closest_marker(mark):
            pytest.skip(f"marked {mark}, so it says nothing under the sanitizers")


@pytest.fixture
def network() -> Iterator[Network]:
    # Collecting among a full table's objects would silence the speakers for a hold time.
    gc.disable()
    with Network() as fresh:
        yield fresh
    gc.enable()


@pytest.fixture
def full_size(request: pytest.FixtureRequest) -> bool:
    return bool(request.config.getoption("--full-size"))


@pytest.fixture
def routing_data(request: pytest.FixtureRequest) -> Path:
    folder = Path(request.config.getoption("--routing-data"))
    if not folder.is_dir():
        pytest.skip(f"no real routing data in {folder} (see --routing-data)")
    return folder
