"""Running kestrel-lab on scenarios that a test makes."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("KESTREL_BUILD", ROOT / "build")) / "bin"
LAB = BIN / "kestrel-lab"

Report = dict[str, Any]


def lab(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([LAB, *map(str, arguments)], capture_output=True, text=True, timeout=300)


def run(scenario: Path, *options: object, passes: bool = True) -> Report:
    done = lab("run", scenario, "--json", "--work-dir", scenario / "work", *options)
    assert done.returncode == (0 if passes else 1), done.stderr + done.stdout
    report: Report = json.loads(done.stdout)
    return report


def demo_with(folder: Path, events: str) -> Path:
    shutil.copytree(ROOT / "scenarios/demo", folder, dirs_exist_ok=True)
    (folder / "events").write_text(events)
    return folder


def generated(folder: Path, options: str) -> Path:
    assert lab("generate", folder, *options.split()).returncode == 0
    return folder


def scenario_of(folder: Path, **files: str) -> Path:
    for name, text in files.items():
        (folder / name).write_text(text)
    return folder


def daemon_after(folder: Path, commands: str) -> Path:
    """A kestreld that first runs shell commands, in which $2 is its configuration."""
    daemon = folder / "wrapped-kestreld"
    daemon.write_text(f'#!/bin/sh\n[ "$3" = --check ] || {{\n:\n{commands}\n}}\n'
                      f'exec {BIN}/kestreld "$@"\n')
    daemon.chmod(0o755)
    return daemon


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)
