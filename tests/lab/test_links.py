"""The lab's delayed, lossy and one-way links, as the kernels at their ends see them."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab_runs import LAB, ROOT, daemon_after, demo_with, generated, lab, run, scenario_of

PAIR = {"routers": "a 1\nb 2\n", "prefixes": "10.0.0.0/24 1\n"}

# Prints how many of 400 datagrams get from one address to another. Only a lost one is waited for.
COUNT_ARRIVALS = """
import socket, sys
sender, receiver = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
sender.bind((sys.argv[1], 0))
receiver.bind((sys.argv[2], 0))
for _ in range(400):
    sender.sendto(b"", receiver.getsockname())
receiver.settimeout(3)
arrived = 0
try:
    while arrived < 400:
        receiver.recv(1)
        arrived += 1
finally:
    print(arrived)
"""


@contextmanager
def kept(scenario: Path, *options: object) -> Iterator[int]:
    """The process of a lab that has played the scenario, and passed."""
    command = [LAB, "run", scenario, "--keep", "--json", "--work-dir", scenario / "work", *options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as running:
        try:
            assert running.stdout and json.loads(running.stdout.readline())["passed"]
            yield running.pid
        finally:
            running.send_signal(signal.SIGINT)


def in_network_of(process: object, *command: str) -> str:
    as_its_root = [] if os.geteuid() == 0 else ["--user", "--preserve-credentials"]
    return subprocess.run(["nsenter", "--target", str(process), "--net", *as_its_root, *command],
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout


@pytest.mark.parametrize("options", ["", "--forwarding"])
def test_tcp_sees_a_links_own_delay(tmp_path: Path, options: str) -> None:
    scenario = scenario_of(tmp_path, **PAIR, sessions="a b peer 30\n", events="")
    daemon = daemon_after(tmp_path, f"echo $$ >{tmp_path}/$(basename $2).pid")
    with kept(scenario, "--link-delay", 1, "--kestreld", daemon, *options.split()):
        sockets = in_network_of((tmp_path / "a.conf.pid").read_text().strip(),
                                "ss", "-tin", "state", "established")
    assert min(map(float, re.findall(r"minrtt:([\d.]+)", sockets))) >= 59


def test_a_lossy_link_loses_both_ways_and_a_muted_one_only_one(tmp_path: Path) -> None:
    scenario = scenario_of(
        tmp_path, routers="a 1\nb 2\nc 3\nd 4\n", prefixes=PAIR["prefixes"],
        sessions="a b peer\na c peer 2\na d peer\n",
        events="0 lossy a b 25\n0 mute c a\n0 lossy a d 50\n0 lossy a d 0\n0 check-routes\n")
    with kept(scenario) as process:
        def arrivals(sender: int, receiver: int) -> int:
            return int(in_network_of(process, sys.executable, "-c", COUNT_ARRIVALS,
                                     f"127.1.0.{sender}", f"127.1.0.{receiver}"))

        # Seven standard deviations each way.
        assert 240 <= arrivals(1, 2) <= 360 and 240 <= arrivals(2, 1) <= 360
        assert (arrivals(1, 3), arrivals(3, 1), arrivals(1, 4)) == (400, 0, 400)


def test_a_muted_link_among_birds_that_forward_with_delay(tmp_path: Path) -> None:
    scenario = demo_with(tmp_path, "0 mute coast shop\n0 mute shop north1\n")
    whole, cut = run(scenario, "--forwarding", "--bird", 0.5, "--link-delay", 5,
                     "--hold", 6)["checks"]
    # No prefix covers another, so a packet arrives exactly where its router has a route.
    assert (whole["delivered"], cut["delivered"]) == (132, 10 * 10 + 2)


def test_a_lossy_link_excuses_no_missing_route_elsewhere(tmp_path: Path) -> None:
    scenario = demo_with(tmp_path, "0 lossy hills campus 10\n0 kill shop\n0 start shop\n")
    daemon = daemon_after(tmp_path, '[ -e "$2.ran" ] && sed -i /originate_file/d "$2"; : >"$2.ran"')
    report = run(scenario, "--kestreld", daemon, "--deadline", 10, passes=False)
    counts = {entry["kind"]: entry["count"] for entry in report["findings"]}
    assert counts["missing route"] == 11 * 2


def test_the_shipped_scenario_is_valid_and_converges_on_its_links(tmp_path: Path) -> None:
    shipped = ROOT / "scenarios/bad-links"
    unstarted = lab("run", shipped, "--kestreld", "/bin/false", "--work-dir", tmp_path / "work")
    assert "exited with status 1" in unstarted.stderr
    shutil.copytree(shipped, tmp_path, dirs_exist_ok=True)
    done = lab("run", scenario_of(tmp_path, events=""), "--work-dir", tmp_path / "work")
    assert done.returncode == 0, done.stderr + done.stdout
    assert re.search(r"the links carried [1-9][\d,]+ packets", done.stderr)


@pytest.mark.parametrize("sessions, events, cause", [
    ("a b peer 5\n", "", "sessions: a delay"), ("a b peer\n", "0 lossy a b 5\n", "events: lossy")])
def test_several_hosts_refuse_delay_and_loss(tmp_path: Path, sessions: str, events: str,
                                             cause: str) -> None:
    scenario = scenario_of(tmp_path, **PAIR, sessions=sessions, events=events)
    refused = lab("run", scenario, "--hosts", "127.0.0.2", "--host-index", 0, "--start-at", 1,
                  "--record", tmp_path / "records", "--work-dir", tmp_path / "work")
    assert refused.returncode == 2 and f"{cause} works on one host only" in refused.stderr


def test_a_providers_table_reaches_every_router_in_standard_bgp(tmp_path: Path) -> None:
    scenario = generated(tmp_path, "--routers 12 --prefixes 4000 --ipv6 0.2 --multi-origin 0.02 "
                                   "--from-provider --cut carrier --reset")
    assert run(scenario)["checks"][0]["routes"] == 13 * 4000
    assert 3200 < (scenario / "prefixes").read_text().count(" 4199999998 ") < 3800
    plain = [file.name for file in (scenario / "work").glob("*.conf")
             if "route_groups = false" in file.read_text()]
    assert plain == ["provider.conf"]


@pytest.mark.parametrize("routers, warns", [(75, False), (76, True)])
def test_too_many_daemons_for_a_core_draw_a_warning_before_the_start(
        tmp_path: Path, routers: int, warns: bool) -> None:
    scenario = generated(tmp_path, f"--routers {routers} --prefixes 100")
    done = subprocess.run(["taskset", "-c", str(min(os.sched_getaffinity(0))), LAB, "run", scenario,
                           "--kestreld", "/bin/false", "--work-dir", tmp_path / "work"],
                          capture_output=True, text=True)
    assert "exited with status 1" in done.stderr
    assert done.stderr.startswith("warning: 76 daemons need 2 cores") == warns
