"""The large router's loads, at a small size. Each step ends only once every route is right."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.paths import REPOSITORY


@pytest.mark.parametrize("options", [
    "transit --clients 70 --rules tag --own-address --steps drop export return",
    "reflector --clients 70 --rules prefix --ipv6 --steps export drop",
    "server --feeds 70 --rules filter --steps drop",
    "transit --feeds 3 --clients 70 --prefixes 20000 --steps drop return",
    "transit --feeds 36 --clients 1 --prefixes 20000 --steps drop return import"],
    ids=["transit", "reflector", "server", "feeds", "many feeds"])
def test_every_receiver_has_the_right_routes(tmp_path: Path, options: str) -> None:
    figures = subprocess.check_output(
        [sys.executable, "-m", "large", tmp_path, "--prefixes=4000", "--checked=70", "--hold=90",
         "--threads=1", *options.split()],
        text=True, cwd=REPOSITORY, env={**os.environ, "PYTHONPATH": "tests/system:bench"})
    assert f'"step": "{options.split()[-1]}"' in figures.splitlines()[-1]
