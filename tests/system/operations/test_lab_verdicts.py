"""kestrel-lab's exit status says whether the routers behaved."""

import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness.paths import KESTREL_LAB, KESTRELCTL


def write_scenario(folder: Path, prefixes: str, events: str) -> None:
    files = {"routers": "a 1\nb 2\nc 3\n", "sessions": "a b provider-of\na c provider-of\n",
             "prefixes": prefixes, "events": events}
    for name, text in files.items():
        (folder / name).write_text(text)


def verdict_with_a_reset(victim: str | None,
                         events: str = "0 cut-link a b\n1 restore-link a b\n30 check\n") -> int:
    """The session a-b has a fault at the start. 20 s later a session is reset."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_scenario(folder, "11.0.0.0/24 1\n", events)
        lab = subprocess.Popen([KESTREL_LAB, "run", folder, "--work-dir", folder / "work"])
        time.sleep(22)
        if victim:
            subprocess.run([KESTRELCTL, "--socket", folder / "work" / "a.sock", "reset", victim],
                           check=True)
        return lab.wait()


def test_lab_excuses_a_causeless_reset() -> None:
    assert verdict_with_a_reset("b") == 1


def test_lab_excuses_a_causeless_reset_control() -> None:
    assert verdict_with_a_reset("c") == 1


@pytest.mark.parametrize("victim, verdict", [("b", 1), pytest.param(None, 0, id="control")])
@pytest.mark.parametrize("fault", [pytest.param("0 cut-link a b\n4 restore-link a b\n", id="cut"),
                                   pytest.param("0 slow a b 1000\n1 slow a b 0\n", id="slowed")])
def test_a_pause_does_not_prolong_an_excuse(fault: str, victim: str | None, verdict: int) -> None:
    pause = ("30 pause a\n30 pause b\n30 pause c\n30 check\n"
             "30 resume a\n30 resume b\n30 resume c\n31 check\n")
    assert verdict_with_a_reset(victim, fault + pause) == verdict


def verdict_on_no_export(share_of_bird: str) -> int:
    with tempfile.TemporaryDirectory() as name:
        write_scenario(Path(name), "".join(f"11.0.{asn}.0/24 {asn} 65535:65281\n"
                                           for asn in (1, 2, 3)), "")
        return subprocess.run([KESTREL_LAB, "run", name, "--bird", share_of_bird, "--deadline",
                               "10", "--work-dir", Path(name) / "work"]).returncode


def test_lab_fails_no_export_with_bird() -> None:
    assert verdict_on_no_export("0.4") == 0


def test_lab_fails_no_export_with_bird_control() -> None:
    assert verdict_on_no_export("0") == 0


@pytest.mark.timed
def test_churn_that_reloads_bird_during_a_check(tmp_path: Path) -> None:
    mesh = ("--seed 44129 --routers 8 --members 4 --prefixes 200000 --set-size 6.5 "
            "--cut partition --churn 10 --churn-seconds 20")
    subprocess.run([KESTREL_LAB, "generate", tmp_path, *mesh.split()], check=True)
    subprocess.run([KESTREL_LAB, "run", tmp_path, "--bird", "0.5"], check=True)


def test_lab_remembers_a_restart_while_the_other_end_is_paused(tmp_path: Path) -> None:
    write_scenario(tmp_path, "11.0.0.0/24 1\n12.0.0.0/24 2\n",
                   "0 kill a\n2 start a\n5 pause b\n6 check\n7 resume b\n7 check\n")
    subprocess.run([KESTREL_LAB, "run", tmp_path], check=True)
