"""The promises hold for 1,000 daemons on 8 cores. A run takes five minutes and 26 GiB."""

import os
import random
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.paths import KESTREL_LAB, REPOSITORY

pytestmark = [pytest.mark.timed, pytest.mark.alone]

MESH = ("--routers 1000 --prefixes 900000 --set-size 6.5 --heavy-tail --ipv6 0.2 --churn 10 "
        "--churn-seconds 4 --cut small,carrier,large,partition,withdrawal")


def generate(mesh: Path, options: str) -> None:
    subprocess.run([KESTREL_LAB, "generate", mesh, *f"{MESH} {options}".split()], check=True)


def add_origins(mesh: Path) -> None:
    """A quarter of the prefixes with two origins get up to four more, as anycast has."""
    origins: dict[str, set[str]] = {}
    for line in (mesh / "prefixes").read_text().splitlines():
        if line and not line.startswith("#"):
            prefix, asn, *_ = line.split()
            origins.setdefault(prefix, set()).add(asn)
    members = sorted({asn for owners in origins.values() for asn in owners})
    chance = random.Random(1)
    with (mesh / "prefixes").open("a") as file:
        for prefix, owners in origins.items():
            if len(owners) > 1 and chance.random() < 0.25:
                for asn in sorted(set(chance.sample(members, 4)) - owners):
                    print(prefix, asn, file=file)


def expect_promises_to_hold(mesh: Path, *options: str) -> None:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:8]))
    done = subprocess.run(["taskset", "-c", cores, str(KESTREL_LAB), "run", str(mesh),
                           "--timeout", "120", *options], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("options", [
    pytest.param("--shape dense --multi-origin 0.02 --seed 911",
                 marks=pytest.mark.xfail(reason="bug 1: no slack", strict=False)),
    "--shape chain --multi-origin 0.02 --seed 925",
    *(pytest.param(f"--multi-origin 0.1 --seed {seed}",
                   marks=pytest.mark.xfail(reason="bugs 1 and 150: no slack", strict=False))
      for seed in (931, 27013))])
def test_a_partition_of_prefixes_with_two_origins(tmp_path: Path, options: str) -> None:
    generate(tmp_path, options)
    expect_promises_to_hold(tmp_path)


@pytest.mark.xfail(reason="bug 150", strict=False)
def test_prefixes_with_many_origins(tmp_path: Path) -> None:
    generate(tmp_path, "--multi-origin 0.1 --seed 931")
    add_origins(tmp_path)
    expect_promises_to_hold(tmp_path)


@pytest.mark.xfail(reason="bugs 1 and 11", strict=False)
def test_standard_bgp(tmp_path: Path) -> None:
    generate(tmp_path, "--multi-origin 0.02 --seed 921")
    expect_promises_to_hold(tmp_path, "--plain")


def test_members_that_filter_and_tag() -> None:
    """An eighth of the mesh has one core's 60 s for its cold start."""
    report = subprocess.check_output(
        [sys.executable, "-m", "lasting", KESTREL_LAB.parent, *(
            "--routers 125 --changes 0 --repeats 1 --policy import-list import-length "
            "import-community import-tag export-tag export-prepend").split()],
        env={**os.environ, "PYTHONPATH": f"{REPOSITORY}/tests/system:{REPOSITORY}/bench"},
        text=True)
    assert float(re.findall(r"cold start: ([\d.]+) CPU s", report)[0]) < 60
