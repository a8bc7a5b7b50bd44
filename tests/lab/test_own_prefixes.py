"""What the lab expects in a kernel for a member's prefix that lies inside another member's."""

from pathlib import Path

import pytest

from lab_runs import daemon_after, run, scenario_of


def nested(folder: Path, session: str) -> Path:
    return scenario_of(folder, routers="a1 1\na2 1\nb 2\n", events="",
                       sessions=f"a1 a2 internal\n{session}\n",
                       prefixes="10.0.0.0/16 2\n10.0.1.0/24 1\n")


def test_a_part_of_a_customers_prefix_needs_no_unreachable_route(tmp_path: Path) -> None:
    assert run(nested(tmp_path, "a1 b provider-of"), "--forwarding")["checks"][0]["delivered"] == 6


@pytest.mark.parametrize("session", ["a1 b peer", "b a1 provider-of"])
def test_a_part_of_any_other_prefix_needs_one(tmp_path: Path, session: str) -> None:
    daemon = daemon_after(tmp_path, 'echo discard_unused = false >>"$2"')
    report = run(nested(tmp_path, session), "--forwarding", "--kestreld", daemon,
                 "--deadline", 10, passes=False)
    counts = {entry["kind"]: entry["count"] for entry in report["findings"]}
    assert counts["wrong kernel route"] == 3, "each router lacks the one for its own prefix"
