"""What kestrel-lab measures of a fault: times, harm, suspicions and late routes."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

from lab_runs import (BIN, LAB, Report, daemon_after, demo_with, generated, run, scenario_of,
                      wait_for)


def test_routes_can_be_checked_while_the_cut_sessions_are_only_suspect(tmp_path: Path) -> None:
    scenario = generated(tmp_path, "--routers 12 --members 6 --prefixes 300 --cut carrier --brief")
    report = run(scenario, "--hold", 600)
    before, during, after = (check["routes"] for check in report["checks"])
    assert before == after > during and report["events"][1]["detection_s"] > 0.1
    assert report["events"][2]["updates"] > 0


def test_a_link_that_is_suspected_without_an_event_fails_the_run(tmp_path: Path) -> None:
    ask = f"{BIN}/kestrelctl --socket {tmp_path}/work/shop.sock --json"
    # The drop awaits the first event, since an earlier suspicion would belong to none.
    still_originated = ask.replace("shop.sock", "north1.sock") + " show routes --origin-as 64500"
    daemon = daemon_after(tmp_path, f"""case $2 in */shop.conf) (
        until {ask} show neighbors | grep -c '"bfd":"up"' | grep -q 2; do sleep 0.1; done
        until {still_originated} | wc -l | grep -qx 1; do sleep 0.1; done
        /usr/sbin/nft 'table ip t {{ chain c {{
            type filter hook input priority 0; ip daddr 127.1.0.11 drop; }}; }}'
        while {ask} show summary | grep -q '"suspicions":0'; do sleep 0.1; done
        /usr/sbin/nft delete table ip t) &
    esac""")
    report = run(demo_with(tmp_path, "0 withdraw 64500 0 1\n5 check"), "--kestreld", daemon,
                 "--hold", 60, passes=False)
    assert [finding["kind"] for finding in report["findings"]] == ["link suspected without cause"]
    assert sum(event["false_suspicions"] for event in report["events"]) == (
        report["false_suspicions"]) > 0


def test_a_slow_and_long_link_takes_its_time(tmp_path: Path) -> None:
    (tmp_path / "routers").write_text("a 1\nb 2\n")
    (tmp_path / "sessions").write_text("a b peer\n")
    (tmp_path / "prefixes").write_text(
        "".join(f"10.{n // 256}.{n % 256}.0/24 1\n" for n in range(10_000)))
    (tmp_path / "events").write_text(
        "0 withdraw 1 0 1\n0 check\n1 slow a b 20000\n1 withdraw 1 0 10000\n")
    events = run(tmp_path, "--link-delay", 200, "--plain")["events"]
    assert events[1]["clean_s"] >= 0.2
    assert (events[1]["updates"], events[1]["updates_floor"]) == (1, 1)
    assert events[2]["clean_s"] >= 2  # 40,000 bytes of prefixes


@pytest.mark.parametrize("real_hold_time, passes", [(12, True), (18, False)])
def test_bytes_that_a_paused_router_left_in_a_cut_do_not_restart_the_deadline(
        tmp_path: Path, real_hold_time: int, passes: bool) -> None:
    scenario = scenario_of(
        tmp_path, routers="origin 1\nnear 2\n", prefixes="10.0.0.0/24 1\n",
        sessions="near origin provider-of\n",
        events="0 cut-link origin near\n6 pause origin\n6.5 restore-link origin near\n")
    daemon = daemon_after(tmp_path, f"sed -i 's/hold_time = .*/hold_time = {real_hold_time}/' $2")
    report = run(scenario, "--hold", 12, "--kestreld", daemon, passes=passes)
    assert [finding["kind"] for finding in report["findings"]] == ["late withdrawal"] * (not passes)


@pytest.mark.parametrize("fault", ["cut-link origin near", "pause origin"])
@pytest.mark.parametrize("real_hold_time, passes", [(3, True), (24, False)])
def test_the_deadline_holds_on_a_slow_link(
        tmp_path: Path, fault: str, real_hold_time: int, passes: bool) -> None:
    scenario = scenario_of(
        tmp_path, routers="origin 1\nnear 2\n", prefixes="10.0.0.0/24 1\n",
        sessions="near origin provider-of\n", events=f"0 slow origin near 100000\n1 {fault}\n")
    daemon = daemon_after(tmp_path, f"sed -i -e 's/hold_time = .*/hold_time = {real_hold_time}/' "
                                    "-e '/^..neighbor/a bfd = false' $2")
    report = run(scenario, "--hold", 3, "--kestreld", daemon, passes=passes)
    assert [finding["kind"] for finding in report["findings"]] == ["late withdrawal"] * (not passes)


def test_a_late_route_is_found_although_it_went_before_the_lab_could_look(tmp_path: Path) -> None:
    daemon = daemon_after(tmp_path, "sed -i 's/hold_time = .*/hold_time = 15/' $2")
    with subprocess.Popen([LAB, "run", demo_with(tmp_path, "0 pause shop"), "--json", "--hold", "3",
                           "--kestreld", daemon, "--work-dir", tmp_path / "work"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        assert running.stderr and any("pause shop" in line for line in running.stderr)
        running.send_signal(signal.SIGSTOP)
        try:
            wait_for(lambda: all(routes_at(socket) == 10 for socket in tmp_path.glob("work/*.sock")
                                 if socket.stem != "shop"))
        finally:
            running.send_signal(signal.SIGCONT)
        report = json.loads(running.communicate()[0])
    [finding] = report["findings"]
    assert finding["kind"] == "late withdrawal" and "kept routes" in finding["examples"][0]
    assert report["longest_search_s"] == 0


def ask(socket: Path, *words: str) -> Report:
    answer: Report = json.loads(subprocess.check_output(
        [BIN / "kestrelctl", "--socket", socket, "--json", *words]))
    return answer


def routes_at(socket: Path) -> int:
    return int(ask(socket, "show", "summary")["routes"])


def report_after_a_reset(tmp_path: Path, events: str, cue: str, *options: str) -> Report:
    """Resets the only session behind the lab's back, once the lab has said `cue`."""
    scenario = scenario_of(tmp_path, routers="a 1\nb 2\n", sessions="a b peer\n",
                           prefixes="10.0.0.0/24 1\n", events=events)
    with subprocess.Popen([LAB, "run", scenario, "--json", "--work-dir", tmp_path / "work",
                           *options],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        assert running.stderr and any(cue in line for line in running.stderr)
        running.send_signal(signal.SIGSTOP)
        try:
            socket = min(config.with_suffix(".sock") for config in tmp_path.glob("work/*.conf")
                         if "[router]" in config.read_text())
            before = ask(socket, "show", "neighbors")
            wait_for(lambda: time.time_ns() > before["last_up_ns"] + 3e9)
            subprocess.check_call([BIN / "kestrelctl", "--socket", socket, "reset", before["name"],
                                   "--message", "collision"])
            wait_for(lambda: ask(socket, "show", "neighbors")["last_up_ns"] > before["last_up_ns"])
        finally:
            running.send_signal(signal.SIGCONT)
        report: Report = json.loads(running.communicate()[0])
    return report


def test_a_later_reset_of_a_session_with_bird_is_no_collision(tmp_path: Path) -> None:
    report = report_after_a_reset(tmp_path, "0 withdraw 1 0 1\n3 check\n", "withdraw 1",
                                  "--bird", "0.5")
    assert report["healthy_resets"] == 1 and not report["passed"]


def test_a_short_cut_explains_no_reset(tmp_path: Path) -> None:
    events = "0 cut-link a b\n0.2 restore-link a b\n0.5 withdraw 1 0 1\n3 check\n"
    report = report_after_a_reset(tmp_path, events, "restore-link", "--hold", "30")
    assert report["healthy_resets"] == 1 and not report["passed"]


def test_the_wait_for_a_paused_routers_hold_timer_is_named(tmp_path: Path) -> None:
    # `middle` is paused before it can tell `near` that the origin is gone.
    scenario = scenario_of(
        tmp_path, routers="origin 1\nmiddle 2\nnear 3\nfar 4\n", prefixes="10.0.0.0/24 1\n",
        sessions="middle origin provider-of\nnear middle provider-of\nfar near provider-of\n",
        events="0 pause middle\n0.1 reset-member 1\n")
    page = tmp_path / "report.html"
    event = run(scenario, "--hold", 6, "--link-delay", 50, "--html", page)["events"][-1]
    assert "session with middle was down" in page.read_text()
    awaited = event["awaited_session"]
    assert (event["last_router"], awaited["router"], awaited["neighbor"], awaited["state"]) == (
        "far", "near", "middle", "down")
    assert "hold timer" in awaited["reason"] and event["detection_s"] == awaited["at_s"]


def test_harm_is_the_time_without_a_route_that_exists_throughout(tmp_path: Path) -> None:
    # `low` hears of the way around only once its withdrawal has reached `top`. `lone` has none.
    scenario = scenario_of(
        tmp_path, routers="origin 1\nlow 2\ntop 3\nlone 4\n",
        sessions="low origin provider-of\ntop low provider-of\ntop origin peer\n"
                 "top lone provider-of\n",
        prefixes="10.0.0.0/24 1\n10.0.1.0/24 1\n10.0.2.0/24 1\n10.0.3.0/24 3\n",
        events="0 cut-link low origin\n0 check\n1 reset-member 4\n3 restore-member 4\n")
    _, cut, *unreachable = run(scenario, "--bfd", "--link-delay", 200)["events"]
    assert cut["harm_routers"] == 4
    assert 0.4 <= cut["longest_gap_s"] <= cut["clean_s"]
    assert cut["harm_router_s"] == pytest.approx(0.75 * cut["longest_gap_s"], abs=0.001)
    assert [event["harm_router_s"] for event in unreachable] == [0, 0]
