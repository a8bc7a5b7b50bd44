"""The promises hold for 1,000 daemons. On 8 cores a run takes five minutes and 26 GiB."""

import os
import random
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from harness.known_bugs import known_race, symptom
from harness.paths import KESTREL_LAB, REPOSITORY

pytestmark = [pytest.mark.alone, pytest.mark.large]

MESH = "--set-size 6.5 --heavy-tail --ipv6 0.2 --churn 10 --churn-seconds 4"
CORES = sorted(os.sched_getaffinity(0))
MEMORY = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
PROMISE_BROKEN = 1


def generate(mesh: Path, options: str, cuts: str = "small,carrier,large,partition,withdrawal",
             prefixes: int = 900_000, routers: int = 1000) -> None:
    subprocess.run([KESTREL_LAB, "generate", mesh, "--cut", cuts, "--prefixes", str(prefixes),
                    "--routers", str(routers), *f"{MESH} {options}".split()], check=True)


def rows_of(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines()
            if line and not line.startswith("#")]


def add_origins(mesh: Path) -> None:
    """A quarter of the prefixes with two origins get up to four more, as anycast has."""
    origins: dict[str, set[str]] = {}
    for prefix, asn, *_ in rows_of(mesh / "prefixes"):
        origins.setdefault(prefix, set()).add(asn)
    members = sorted({asn for owners in origins.values() for asn in owners})
    chance = random.Random(1)
    with (mesh / "prefixes").open("a") as file:
        for prefix, owners in origins.items():
            if len(owners) > 1 and chance.random() < 0.25:
                for asn in sorted(set(chance.sample(members, 4)) - owners):
                    print(prefix, asn, file=file)


def add_filters(mesh: Path) -> None:
    """64 members each reject, or prepend to, their own scattered tenth of the prefixes."""
    prefixes, routers = rows_of(mesh / "prefixes"), rows_of(mesh / "routers")
    origins = Counter(row[0] for row in prefixes)
    chance = random.Random(1)
    for row in prefixes:
        if origins[row[0]] == 1:
            row += [f"64000:{n}" for n in range(64) if chance.random() < 0.1]
    (mesh / "prefixes").write_text("".join(" ".join(row) + "\n" for row in prefixes))
    rules = {asn: f"reject 64000:{n}" if n % 2 else f"prepend 64000:{n} 2"
             for n, asn in enumerate(chance.sample(sorted({asn for _, asn in routers}), 64))}
    (mesh / "policies").write_text(
        "".join(f"{name} {rules[asn]}\n" for name, asn in routers if asn in rules))


def expect_promises_to_hold(mesh: Path, *options: str, cores: int = 8) -> None:
    done = subprocess.run(["taskset", "-c", ",".join(map(str, CORES[:cores])), str(KESTREL_LAB),
                           "run", str(mesh), "--timeout", "120", *options],
                          capture_output=True, text=True)
    print(done.stdout, done.stderr)
    assert done.returncode in (0, PROMISE_BROKEN)
    # The marks are for missed deadlines, and excuse no loop, leak or stale route after a restart.
    assert not re.search(r"(?m)^ +[145]\. .* broken$", done.stdout)
    with symptom():
        assert done.returncode != PROMISE_BROKEN


@pytest.mark.skipif(len(CORES) < 24 or MEMORY < 48 << 30, reason="needs 24 cores and 48 GiB")
def test_a_cut_and_a_partition_on_a_large_machine(tmp_path: Path) -> None:
    generate(tmp_path, "--multi-origin 0.02 --seed 921", cuts="large,partition")
    expect_promises_to_hold(tmp_path, cores=len(CORES))


@pytest.mark.timed
@pytest.mark.parametrize("options", [
    pytest.param("--shape dense --multi-origin 0.02 --seed 911",
                 marks=known_race("bug 564")),
    "--shape chain --multi-origin 0.02 --seed 925",
    *(pytest.param(f"--multi-origin 0.1 --seed {seed}",
                   marks=known_race("bugs 1 and 150: no slack"))
      for seed in (931, 27013))])
def test_a_partition_of_prefixes_with_two_origins(tmp_path: Path, options: str) -> None:
    generate(tmp_path, options)
    expect_promises_to_hold(tmp_path)


@pytest.mark.timed
@known_race("bug 150: no slack")
def test_prefixes_with_many_origins(tmp_path: Path) -> None:
    generate(tmp_path, "--multi-origin 0.1 --seed 931")
    add_origins(tmp_path)
    expect_promises_to_hold(tmp_path)


@pytest.mark.timed
@known_race("bug 1: the cold start needs more processor time than there is")
def test_hundreds_of_daemons_on_one_core(tmp_path: Path) -> None:
    """They stand in for 10,000 on 50 small machines."""
    generate(tmp_path, "--multi-origin 0.02 --seed 921", cuts="small", routers=400)
    expect_promises_to_hold(tmp_path, cores=1)


@pytest.mark.timed
@known_race("bugs 1 and 11")
def test_standard_bgp(tmp_path: Path) -> None:
    generate(tmp_path, "--multi-origin 0.02 --seed 921")
    expect_promises_to_hold(tmp_path, "--plain")


@pytest.mark.timed
@known_race("bug 45")
def test_a_chain_of_members_that_filter(tmp_path: Path) -> None:
    generate(tmp_path, "--shape chain --multi-origin 0.02 --brief --seed 9425", cuts="partition",
             prefixes=100_000)
    add_filters(tmp_path)
    expect_promises_to_hold(tmp_path)


@pytest.mark.timed
def test_members_that_filter_and_tag() -> None:
    """An eighth of the mesh has one core's 60 s for its cold start."""
    report = subprocess.check_output(
        [sys.executable, "-m", "lasting", KESTREL_LAB.parent, *(
            "--routers 125 --changes 0 --repeats 1 --policy import-list import-length "
            "import-community import-tag export-tag export-prepend").split()],
        env={**os.environ, "PYTHONPATH": f"{REPOSITORY}/tests/system:{REPOSITORY}/bench"},
        text=True)
    assert float(re.findall(r"cold start: ([\d.]+) CPU s", report)[0]) < 60
