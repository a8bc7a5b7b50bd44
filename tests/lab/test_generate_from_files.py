"""`generate` with a real AS graph, and with a log of a session with ADD-PATH."""

import struct
from pathlib import Path

from lab_runs import ROOT, generated, lab, run

GRAPH = ROOT / "scenarios/sample.as-rel"


def test_an_as_graph_runs(tmp_path: Path) -> None:
    scenario = generated(tmp_path,
                         f"--as-rel {GRAPH} --largest 8 --prefixes 100 --cut carrier --reset")
    report = run(scenario)
    assert (report["routers"], report["sessions"]) == (8, 13)
    assert report["checks"][0]["routes"] == 800
    assert report["events"][1]["event"] == "reset-member 64496"


def test_a_bad_graph_writes_nothing(tmp_path: Path) -> None:
    (graph := tmp_path / "graph").write_text("1|2|-1\n1|3|2\n")
    refused = lab("generate", tmp_path / "scenario", "--as-rel", graph)
    assert refused.returncode == 2 and f"{graph}:2: " in refused.stderr
    assert not (tmp_path / "scenario").exists()


def logged(third_byte: int, path_id: int, path: list[int]) -> bytes:
    """A BGP4MP_MESSAGE_AS4_ADDPATH record for 20.0.X.0/24, which an empty path withdraws."""
    prefix = struct.pack(">I4B", path_id, 24, 20, 0, third_byte)
    attribute = struct.pack(f">5B{len(path)}I", 0x40, 2, 2 + 4 * len(path), 2, len(path), *path)
    body = (struct.pack(">HH", 0, len(attribute)) + attribute + prefix if path
            else struct.pack(">H", len(prefix)) + prefix + bytes(2))
    record = struct.pack(">IIHH8x16sHB", 9, 9, 0, 1, b"\xff" * 16, 19 + len(body), 2) + body
    return struct.pack(">IHHI", 0, 16, 9, len(record)) + record


def test_each_prefix_of_an_add_path_log_keeps_its_shortest_remaining_path(tmp_path: Path) -> None:
    (log := tmp_path / "log.mrt").write_bytes(b"".join([
        logged(1, 1, [7, 8, 9]), logged(1, 2, [7, 9]), logged(1, 3, [7, 6, 9]),
        logged(2, 1, [7]), logged(2, 2, [7, 5]), logged(2, 1, []),
        logged(3, 1, [7]), logged(3, 1, [])]))
    lines = (generated(tmp_path, f"--routers 8 --real {log}") / "prefixes").read_text().splitlines()
    assert {line.split()[0]: line.split()[-1] for line in lines} == {
        "20.0.1.0/24": "path=7,9", "20.0.2.0/24": "path=7,5"}
