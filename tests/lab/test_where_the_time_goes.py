"""What the lab says of where an event's time went."""

import json
import os
from pathlib import Path
from xml.etree import ElementTree

import pytest

from lab_runs import ROOT, lab, run, scenario_of


def test_a_wait_for_a_hold_timer_is_measured_as_one(tmp_path: Path) -> None:
    scenario = scenario_of(
        tmp_path, routers="origin 1\nmiddle 2\nnear 3\nfar 4\n", prefixes="10.0.0.0/24 1\n",
        sessions="middle origin provider-of\nnear middle provider-of\nfar near provider-of\n",
        events="0 pause middle\n")
    plot = tmp_path / "time.svg"
    cold_start, pause = run(scenario, "--time-svg", plot)["events"]
    assert cold_start["least_work"] == {"route_changes": 4, "prefixes_sent": 3, "sends": 3}
    assert pause["least_work"] == {"route_changes": 2, "prefixes_sent": 1, "sends": 1}
    assert 0 < pause["limit_s"] < pause["half_s"] <= pause["ninety_s"] == pause["clean_s"]
    assert pause["waited_for"] == "detection"
    assert sum(pause["waits_s"].values()) == pytest.approx(pause["clean_s"], abs=0.001)
    assert pause["cores"] == len(os.sched_getaffinity(0))
    assert sum(pause["core_shares"].values()) == pytest.approx(1, abs=0.001)
    assert pause["daemon_shares"]["asleep"] > 0.25, "one of the four is paused"
    assert pause["turns"] > 0 and pause["last_running_s"] > 0
    assert "pause middle" in "".join(ElementTree.parse(plot).getroot().itertext())


def test_a_record_from_before_these_figures_has_its_times_and_no_guesses() -> None:
    record = ROOT / "tests/lab/record-of-0.4.json"
    event = json.loads(lab("merge", record, "--json").stdout)["events"][1]
    assert 0 < event["half_s"] <= event["ninety_s"] <= event["clean_s"]
    assert all(event[key] is None for key in ("limit_s", "core_shares", "daemon_shares", "turns"))
    assert event["waits_s"]["core"] == 0 and event["waits_s"]["unknown"] > 0
    assert lab("merge", record).returncode == 0
