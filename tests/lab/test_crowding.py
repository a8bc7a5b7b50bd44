"""The lab says so before it starts more daemons than its cores can run (bug 1023)."""

import os
import subprocess
from pathlib import Path

import pytest

from lab_runs import LAB, generated


@pytest.mark.parametrize("routers, warns", [(75, False), (76, True)])
def test_too_many_daemons_for_one_core(tmp_path: Path, routers: int, warns: bool) -> None:
    generated(tmp_path, f"--routers {routers} --prefixes 500 --rounds 0")
    core = min(os.sched_getaffinity(0))
    done = subprocess.run(["taskset", "-c", str(core), LAB, "run", tmp_path, "--work-dir",
                           tmp_path / "work", "--kestreld", "/bin/false"],
                          capture_output=True, text=True, timeout=300)
    assert "exited with status 1" in done.stderr
    assert ("Each core has 76 daemons" in done.stderr) == warns
