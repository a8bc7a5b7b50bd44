"""Seeds in which the simulator reports a broken promise (journal/independent-check-of-0.4.md).

Any change to the core can send a seed down another path, so a pass does not prove a fix.
"""

import subprocess

import pytest

from harness.known_bugs import known_bug, known_race, symptom
from harness.paths import BUILD


def report_on(seed: int, *options: str, patience: int = 300) -> str:
    run = subprocess.run([BUILD / "bin" / "kestrel-sim", "campaign", "--first", str(seed),
                          *options], capture_output=True, text=True, timeout=patience)
    assert "of 1 seeds failed" in run.stdout, run.stderr
    return run.stdout


@known_race("the simulator's open seeds")
def test_a_stuck_reader_keeps_no_route() -> None:
    report = report_on(7717002510, "--meds")
    with symptom():
        assert "promise 2:" not in report


@known_bug("bug 156, at borders of other makes")
def test_clients_that_keep_their_meds_settle() -> None:
    report = report_on(15, "--meds")
    with symptom():
        assert "still changes its mind" not in report
    assert "0 of 1 seeds failed" in report


@known_race("bug 156, at borders of other makes")
@pytest.mark.parametrize("seed", [64200003, 7700200033])
def test_more_clients_that_keep_their_meds_settle(seed: int) -> None:
    """The check may catch the flap between a decision and its UPDATE, and words it otherwise."""
    report = report_on(seed, "--meds", patience=1200)
    with symptom():
        assert "promise 3:" not in report


@known_race("perhaps bug 156; not traced")
@pytest.mark.parametrize("seed", [920038, 921127, 7710010, 7710092])
def test_untraced_seeds_with_meds_settle(seed: int) -> None:
    report = report_on(seed, "--meds", patience=1200)
    with symptom():
        assert "promise 3:" not in report


@known_race("the simulator's open seeds")
@pytest.mark.parametrize("seed, option, words", [
    (8100113154, "--features", "its kernel has"), (8100195118, "--route-server", "has kept")])
def test_seeds_whose_cause_is_not_proved(seed: int, option: str, words: str) -> None:
    """journal/simulator-seeds.md has what is known of them."""
    report = report_on(seed, option)
    with symptom():
        assert words not in report


@pytest.mark.parametrize("seed, options", [
    (861089, []), (77541001, ["--route-server"]), (5300082025, ["--features", "--liars"]),
    (5400005001, ["--overlaps"])])
def test_no_route_waits_for_over_two_seconds(seed: int, options: list[str]) -> None:
    assert "0 of 1 seeds failed" in report_on(seed, *options)
