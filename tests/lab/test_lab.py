"""kestrel-lab as a user runs it, with real daemons."""

import gzip
import json
import os
import re
import shlex
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from lab_runs import BIN, LAB, ROOT, Report, daemon_after, demo_with, generated, lab, run, wait_for


def test_the_demo_heals(tmp_path: Path) -> None:
    events = (ROOT / "scenarios/demo/events").read_text()
    report = run(demo_with(tmp_path, events), "--hold", 6, "--html", tmp_path / "report.html")
    cut = report["events"][1]
    assert cut["event"] == "cut-member 64500"
    assert 0.1 < cut["detection_s"] <= cut["clean_s"], "the cut must be silent"
    assert report["events"][2]["at_s"] > cut["at_s"] + 5, "the check waits for the hold timers"
    assert [check["routes"] for check in report["checks"]] == [132, 94, 132]
    assert "cut-member 64500" in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize("options", ["", "--forwarding --bfd"])
def test_upgrading_every_router_harms_nobody(tmp_path: Path, options: str) -> None:
    generated(tmp_path, "--routers 12 --prefixes 3000 --rounds 0")
    names = re.findall(r"^[^#\s]+", (tmp_path / "routers").read_text(), re.MULTILINE)
    (tmp_path / "events").write_text("".join(f"0 upgrade {name}\n" for name in names))
    run(tmp_path, *options.split())
    for name in names:
        log = (tmp_path / "work" / f"{name}.log").read_text()
        assert "upgraded; " in log and "sent again" not in log


@pytest.mark.parametrize("options", ["", "--forwarding --bfd"])
def test_every_verb(tmp_path: Path, options: str) -> None:
    report = run(demo_with(tmp_path, """
        0 kill shop
        0 withdraw 64522 0 1
        0 pause south2
        0 cut-link north1 north2
        0 partition 64521
        0 reset-member 64520
        0 slow north1 hills 50000
        0 check
        1 start shop
        1 resume south2
        1 restore-link north1 north2
        1 heal
        1 restore-member 64520
        1 check
        2 slow north1 hills 0
        2 announce 64522 0 1
    """), "--hold", 5, *options.split())
    assert set(report["promises"].values()) == {"held"}
    assert [(check["routers"], check["routes"]) for check in report["checks"][2:]] == [
        (11, 121), (11, 132)]
    assert report["checks"][1]["routers"] == 9


def test_a_mesh_that_is_half_bird_under_churn(tmp_path: Path) -> None:
    scenario = generated(tmp_path, "--routers 16 --prefixes 3000 --ipv6 0.2 --multi-origin 0.01 "
                                   "--cut carrier --reset --churn 10 --churn-seconds 2")
    report = run(scenario, "--bird", 0.5)
    assert {make: used["daemons"] for make, used in report["makes"].items()} == {
        "bird": 8, "kestrel": 8}
    assert (scenario / "work/as1000.bird").exists() and (scenario / "work/as1000.kestrel").exists()


def test_bfd_notices_a_cut_that_the_hold_timer_would_not(tmp_path: Path) -> None:
    scenario = demo_with(tmp_path, "3 cut-member 64500")
    assert run(scenario, "--bfd", "--hold", 600, "--bird", 0.25)["promises"]["2"] == "held"


@pytest.mark.parametrize("edit, events, promise, finding", [
    # The shop and the coast swap roles, so the shop carries its other provider's routes.
    ('/control = "coast/,$ { /name = "shop"/,/^$/ s/"customer"/"provider"/ }; '
     '/control = "shop/,$ { /name = "coast"/,/^$/ s/"provider"/"customer"/ }',
     "0 cut-link north2 coast\n0 cut-link east2 coast", "4", "leak"),
    # The daemon starts with the prefixes that it had before the crash.
    ('s/originate_file = "as64521.*/originate = ["198.51.100.0\\/24", "2001:db8:2100::\\/48"]/',
     "0 kill campus\n0 withdraw 64521 0 1\n0 start campus", "5", "stale route"),
    # Only the hold timer notices a paused neighbor, whose kernel still answers.
    ("s/hold_time = .*/hold_time = 600/", "0 pause shop\n9 check", "2", "late withdrawal"),
], ids=["leak", "stale", "late"])
def test_a_daemon_that_breaks_a_promise_fails_the_run(
        tmp_path: Path, edit: str, events: str, promise: str, finding: str) -> None:
    daemon = daemon_after(tmp_path, f'sed -i {shlex.quote(edit)} "$2"')
    report = run(demo_with(tmp_path, events), "--kestreld", daemon, "--hold", 3, "--deadline", 5,
                 passes=False)
    assert report["promises"][promise] == "broken"
    assert finding in [entry["kind"] for entry in report["findings"]]


def test_wrong_tables_too_many_to_compare_are_all_counted(tmp_path: Path) -> None:
    daemon = daemon_after(tmp_path, 'sed -i /originate_file/d "$2"')
    scenario = generated(tmp_path / "mesh", "--routers 24 --prefixes 100000 --rounds 0")
    report = run(scenario, "--kestreld", daemon, "--deadline", 10, passes=False)
    counts = {entry["kind"]: entry["count"] for entry in report["findings"]}
    assert (counts["missing route"], counts["further wrong table"]) == (20 * 100_000, 4)
    assert report["promises"]["3"] == "broken"


def test_two_builds(tmp_path: Path) -> None:
    other = tmp_path / "other"
    other.write_text(f'#!/bin/sh\necho >>"$0.starts"\nexec {BIN}/kestreld "$@"\n')
    other.chmod(0o755)
    report = run(demo_with(tmp_path, "0 reset-member 64500"), "--plain", "--equal-shares",
                 "--other", 0.5, "--other-kestreld", other)
    assert {make: used["daemons"] for make, used in report["makes"].items()} == {
        "kestrel": 6, "other-kestrel": 5}
    assert len((tmp_path / "other.starts").read_text()) == 5
    assert report["events"][1]["harm_routers"] == 11
    for name in ("north1", "north2"):
        assert "route_groups = false" in (tmp_path / f"work/{name}.conf").read_text()


def recorded_update(path: list[int], prefixes: list[int]) -> bytes:
    """A BGP4MP record that announces the /24s with these numbers."""
    attributes = (bytes([0x40, 1, 1, 0, 0x40, 3, 4, 10, 0, 0, 1, 0xc0, 8, 4, 0, 9, 0, 9])
                  + struct.pack(f">5B{len(path)}I", 0x40, 2, 2 + 4 * len(path), 2, len(path),
                                *path))
    body = (struct.pack(">HH", 0, len(attributes)) + attributes
            + b"".join(struct.pack(">BBH", 24, 20, number) for number in prefixes))
    record = struct.pack(">IIHH8x", 9, 9, 0, 1) + b"\xff" * 16 + struct.pack(
        ">HB", 19 + len(body), 2) + body
    return struct.pack(">IHHI", 0, 16, 4, len(record)) + record


@pytest.mark.parametrize("bird", [0, 0.5])
def test_a_recorded_table_behind_members_with_policies(tmp_path: Path, bird: float) -> None:
    recording = tmp_path / "table.mrt.gz"
    recording.write_bytes(gzip.compress(b"".join(
        recorded_update([1000 + n % 20, 70_000 + n], [2 * n, 2 * n + 1]) for n in range(1000))))
    scenario = generated(tmp_path, f"--routers 20 --members 14 --real {recording} --cut carrier "
                                   "--reset --churn 10 --churn-seconds 1")
    with (scenario / "events").open("a") as events:
        events.write("6 kill m0r0\n6 start m0r0\n")
    assert {line.split()[1] for line in (scenario / "policies").read_text().splitlines()} == {
        "tag", "prepend", "reject"}
    report = run(scenario, "--bird", bird)
    assert 0.9 * 20 * 2000 < report["checks"][0]["routes"] < 20 * 2000, "some are filtered"


def test_a_member_may_originate_a_default_route(tmp_path: Path) -> None:
    (demo_with(tmp_path, "") / "prefixes").write_text("0.0.0.0/0 64522 path=7\n::/0 64510\n")
    # A customer's goes everywhere. The member's own reaches only its two customers.
    assert run(tmp_path)["checks"][0]["routes"] == 11 + 3


def test_a_router_gets_three_sessions_among_few_members_too(tmp_path: Path) -> None:
    scenario = generated(tmp_path,
                         "--routers 10 --prefixes 100 --shape chain --members 2 --seed 845")
    ends = [name for line in (scenario / "sessions").read_text().splitlines()
            if not line.startswith("#") for name in line.split()[:2]]
    assert len(set(ends)) == 10 and min(map(ends.count, ends)) >= 3


def test_generated_partitions(tmp_path: Path) -> None:
    scenario = generated(tmp_path, "--routers 20 --members 13 --prefixes 500 "
                                   "--cut partition,brief-partition --heal-after 2.5")
    _, *events = run(scenario, "--hold", 3)["events"]
    assert [(event["event"].count(","), event["checked"]) for event in events] == [
        (2, True), (0, True), (2, False), (0, True)]


def test_a_generated_withdrawal_takes_a_tenth_of_the_table(tmp_path: Path) -> None:
    scenario = generated(tmp_path, "--routers 20 --members 10 --prefixes 500 --cut withdrawal")
    assert [check["routes"] for check in run(scenario)["checks"]] == [10_000, 9_000, 10_000]


def test_real_packets_reach_every_member_but_the_cut_one(tmp_path: Path) -> None:
    report = run(demo_with(tmp_path, "1 cut-member 64522"), "--forwarding", "--bfd")
    # No prefix covers another, so a packet arrives exactly where its router has a route.
    assert [check["delivered"] for check in report["checks"]] == [
        check["routes"] for check in report["checks"]]
    assert report["checks"][1]["delivered"] < report["checks"][1]["probes"]


def test_own_prefixes_may_lie_within_each_other(tmp_path: Path) -> None:
    (tmp_path / "routers").write_text("m0r0 1000\nm0r1 1000\nm1r0 1001\n")
    (tmp_path / "sessions").write_text("m0r0 m0r1 internal\nm0r0 m1r0 peer\n")
    (tmp_path / "prefixes").write_text(
        "65.204.32.0/19 1000\n65.204.50.0/23 1000\n65.204.32.0/24 1000\n"
        "2a00:1::/32 1000\n2a00:1:5::/48 1000\n65.204.48.0/21 1001\n")
    # The other member's prefix lies between two of them, until it goes. Then the widest goes.
    (tmp_path / "events").write_text("0 withdraw 1001 0 1\n0 check\n0 withdraw 1000 0 1\n0 check\n"
                                     "0 announce 1001 0 1\n")
    assert len(run(tmp_path, "--forwarding")["checks"]) == 4


@pytest.mark.parametrize("sabotage, events, findings", [
    ("sed -i /fib/d $2", "", {"wrong kernel route", "packet lost or misdelivered"}),
    # What the crash left survives the restart, in a table that is not swept.
    ("/sbin/ip -6 route add $(/sbin/ip -6 route | grep dead) table 9",
     "0 kill shop\n0 start shop", {"wrong kernel route"}),
    # Default routes, which lead in a circle once the member is gone.
    ("""/sbin/ip route add default via $(sed -n 's/^address = "\\(.*\\)"/\\1/p' $2 | head -1)""",
     "0 reset-member 64522", {"forwarding loop"}),
], ids=["empty", "leftover", "loop"])
def test_a_wrong_kernel_fails_the_run(tmp_path: Path, sabotage: str, events: str,
                                      findings: set[str]) -> None:
    daemon = daemon_after(tmp_path, sabotage)
    report = run(demo_with(tmp_path, events), "--forwarding", "--kestreld", daemon, "--deadline", 5,
                 passes=False)
    assert findings <= {entry["kind"] for entry in report["findings"]}


def is_running(process: str) -> bool:
    try:
        return "State:\tZ" not in Path(f"/proc/{process}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_kept_exchange_answers_and_leaves_no_process(tmp_path: Path, ending: int) -> None:
    scenario = demo_with(tmp_path, "")
    with subprocess.Popen([LAB, "run", scenario, "--keep", "--json", "--work-dir", tmp_path / "w"],
                          stdout=subprocess.PIPE) as running:
        try:
            assert running.stdout and json.loads(running.stdout.readline())["passed"]
            routes = subprocess.check_output(
                [BIN / "kestrelctl", "--socket", tmp_path / "w/shop.sock", "--json", "show",
                 "routes"])
            daemons = [name for name in os.listdir("/proc")
                       if name.isdigit() and parent_of(name) == running.pid]
        finally:
            running.send_signal(ending)
    assert (len(routes.splitlines()), len(daemons)) == (12, 11)
    wait_for(lambda: not any(map(is_running, daemons)))


def parent_of(process: str) -> int:
    try:
        return int(Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[1])
    except (FileNotFoundError, ProcessLookupError):
        return 0


def test_refusals_name_the_cause(tmp_path: Path) -> None:
    malformed = lab("run", demo_with(tmp_path, "1 kill nobody"))
    assert (malformed.returncode, malformed.stderr) == (
        2, 'kestrel-lab: events:1: no router is named "nobody"\n')
    crashing = lab("run", demo_with(tmp_path, ""), "--kestreld", "/bin/false",
                   "--work-dir", tmp_path / "work")
    assert crashing.returncode == 2 and "exited with status 1" in crashing.stderr
    huge = lab("run", generated(tmp_path, "--routers 20000 --prefixes 300000"), "--bird", 1)
    assert huge.returncode == 2 and "too big for this machine" in huge.stderr


def run_on_three_hosts(scenario: Path, options: str = "") -> Report:
    start = time.time() + 3
    script = f"""
        ip link set lo up
        for host in 0 1 2; do
          {LAB} run {scenario} --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --host-index $host \\
            --start-at {start} --start-window 20 --check-window 10 \\
            --record {scenario}/records {options} &
        done
        wait"""
    subprocess.run(["unshare", "-Urn", "sh", "-c", script], check=True, timeout=300)
    assert time.time() >= start + 30, "no host may leave while another could still be checking"
    merged = lab("merge", scenario / "records", "--json")
    assert merged.returncode == 0, merged.stdout
    report: Report = json.loads(merged.stdout)
    return report


def test_bird_on_three_hosts(tmp_path: Path) -> None:
    scenario = demo_with(tmp_path, "0 reset-member 64500\n5 check\n")
    refused = lab("run", scenario, "--bird", 0.5, "--bfd", "--hosts", "127.0.0.2",
                  "--host-index", 0, "--start-at", 1, "--record", tmp_path / "records")
    assert refused.returncode == 2 and "one host only" in refused.stderr
    report = run_on_three_hosts(scenario, "--bird 0.5")
    assert [check["routers"] for check in report["checks"]] == [11, 11]
    assert 0 < report["events"][1]["harm_routers"] < 11, "only the Kestrels can tell"


def test_three_hosts_and_their_merged_record(tmp_path: Path) -> None:
    report = run_on_three_hosts(demo_with(tmp_path, "0 reset-member 64500\n0 kill shop\n"))
    assert [check["routers"] for check in report["checks"]] == [11, 10]
    assert report["bytes_between_hosts"] > 0

    assert report["events"][1]["harm_routers"] == 10

    for path in (tmp_path / "records").iterdir():  # as version 0.1.0 wrote them
        record = json.loads(path.read_text())
        del record["plain"], record["equal_shares"], record["last_resort_withdrawals"]
        for episode in record["episodes"]:
            del episode["harm"], episode["last_resort_withdrawals"], episode["false_suspicions"]
            del episode["cpu_until_clean"]
        path.write_text(json.dumps(record))
    older = json.loads(lab("merge", tmp_path / "records", "--json").stdout)
    assert older["passed"] and older["events"][1]["harm_router_s"] is None

    next((tmp_path / "records").iterdir()).unlink()
    assert lab("merge", tmp_path / "records").returncode == 1
