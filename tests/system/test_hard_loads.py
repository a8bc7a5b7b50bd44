"""The loads that break simple daemons, played by kestrel-lab from the repository's scenarios."""

import json
import shutil
from pathlib import Path

from harness.kestrel import Record
from harness.network import Network
from harness.paths import KESTREL_LAB, REPOSITORY

SCENARIOS = REPOSITORY / "scenarios"


def play(network: Network, scenario: Path, *options: str) -> Record:
    result = network.host().attempt(KESTREL_LAB, "run", scenario, "--json", *options)
    assert result.returncode == 0, result.stdout + result.stderr
    report: Record = json.loads(result.stdout)
    assert report["passed"] and report["healthy_resets"] == 0
    return report


def test_neighbors_restarting_in_turn_and_at_once_reset_no_healthy_session(
        network: Network, full_size: bool) -> None:
    size = 900_000 if full_size else 10_000
    scenario = shutil.copytree(SCENARIOS / "restarting-neighbors", network.folder / "scenario")
    (scenario / "prefixes").write_text("".join(
        f"{1 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24 64496 64496:7:{n // 6}\n"
        for n in range(size)))

    report = play(network, scenario, "--hold", "3")

    assert report["checks"][-1]["routes"] == report["routers"] * size
    print(f"{size} prefixes: the latest keepalive was {report['latest_keepalive_ms']} ms late")


def test_a_slow_reader_ends_with_the_right_table(network: Network) -> None:
    """test_backpressure.py has the same load with a large table, and watches memory and delay."""
    report = play(network, SCENARIOS / "slow-reader")
    assert report["checks"][-1]["routes"] == 4 * 14


def test_a_withdrawal_at_the_edge_does_not_explore_paths(network: Network, full_size: bool) -> None:
    scenario = SCENARIOS / "edge-withdrawal"
    if not full_size:
        scenario = network.folder / "scenario"
        network.host().run(KESTREL_LAB, "generate", scenario, "--routers", "60", "--prefixes", "60",
                           "--cut", "prefix")

    report = play(network, scenario)

    [event] = [event for event in report["events"] if event["event"].startswith("withdraw")]
    print(f"{report['routers']} routers: {event['updates']} UPDATEs, against a floor of "
          f"{event['updates_floor']}, in {event['clean_s']} s")
    assert event["routers_changed"] == report["routers"]
    assert event["updates"] < 5 * event["updates_floor"]
