"""The exchange's benchmark, at a small size. It checks every session's table after each step."""

import os
import subprocess
import sys
from pathlib import Path

from harness.paths import REPOSITORY


def test_every_neighbor_has_the_right_routes(tmp_path: Path) -> None:
    options = "--members 70 --prefixes 9000 --export path --steps reload drop"
    figures = subprocess.check_output(
        [sys.executable, "-m", "exchange", "route-server", tmp_path, *options.split()], text=True,
        cwd=REPOSITORY, env={**os.environ, "PYTHONPATH": "tests/system:bench"})
    assert '"step": "return-3-largest"' in figures.splitlines()[-1]
