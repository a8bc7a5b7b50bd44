"""`announce --file` and `withdraw --file` take all of a file, or none of it."""

import json
import socket

import pytest

from harness import tables
from harness.control import RawClient, failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELCTL
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

MANY = [tables.prefix(index) for index in range(20_000)]
LISTED = "203.0.113.0/24"


def file_of(kestrel: Kestrel, *lines: str) -> str:
    return str(kestrel.host.write("routes.txt", "\n".join(lines)))


@pytest.fixture
def kestrel(network: Network) -> Kestrel:
    kestrel = Kestrel(network, originate=[LISTED], read_only_control="viewer")
    kestrel.start()
    return kestrel


def test_a_file_is_announced_and_withdrawn(network: Network) -> None:
    kestrel = Kestrel(network)
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    file = file_of(kestrel, "\ufeff# ours\r", "2001:db8::/32 64500:7 1:2:3\r", "", MANY[0], *MANY)
    count = len(MANY) + 1
    assert kestrel.query("announce", "--file", file) == [
        {"result": "announced", "prefixes": count, "changes": count, "changed": True}]
    [route] = kestrel.query("show", "route", "2001:db8::/32")
    assert (route["communities"], route["large_communities"]) == (["64500:7"], ["1:2:3"])
    wait_equal(lambda: set(peer.routes()), {"2001:db8::/32", *MANY})
    assert not kestrel.query("announce", "--file", file)[0]["changed"]
    assert kestrel.log().count("(kestrelctl)") == 1
    kestrel.ctl("withdraw", MANY[1])
    assert kestrel.host.run(
        KESTRELCTL, "--socket", kestrel.socket, "withdraw", "--file", "-", stdin="\n".join(MANY)
    ) == f"prefixes withdrawn: {len(MANY) - 1}; already withdrawn: 1\n"
    wait_equal(lambda: set(peer.routes()), {"2001:db8::/32"})
    assert kestrel.query("withdraw", "--file", file_of(kestrel))[0]["prefixes"] == 0


def test_a_bad_line_changes_nothing(kestrel: Kestrel) -> None:
    kestrel.ctl("announce", MANY[0])
    for line, problem in [("10.0.0.1/8", "10.0.0.1/8"), ("10.0.0.0/8 red", "red"),
                          (LISTED, "the file originates"), ("#" * 70_000, "longer than 64 KiB")]:
        for verb in "announce", "withdraw":
            error = failure(kestrel, verb, "--file", file_of(kestrel, *MANY, line))
            assert f"routes.txt:{len(MANY) + 1}: " in error and problem in error
    twice = file_of(kestrel, *MANY, f"{MANY[5]} 1:1")
    assert "different communities" in failure(kestrel, "announce", "--file", twice)
    assert "No such file" in failure(kestrel, "announce", "--file", twice + ".missing")
    assert set(kestrel.routes()) == {LISTED, MANY[0]}


def test_a_request_that_is_cut_short_or_not_allowed_changes_nothing(kestrel: Kestrel) -> None:
    def refusal(**more: int) -> str:
        line = json.dumps({"words": ["announce", "--file", "-"], **more})
        client = RawClient(kestrel, f"{line}\n{MANY[0]}\n".encode())
        client.socket.shutdown(socket.SHUT_WR)
        return client.refusal()

    assert "of the input's 100 bytes arrived" in refusal(input=100)
    assert "at most 64 MiB" in refusal(input=1 << 40)
    assert "must follow the request" in refusal()
    kestrel.socket = kestrel.host.folder / "viewer"
    assert "read-only" in refusal(input=len(MANY[0]))
    assert set(kestrel.routes()) == {LISTED}


def test_a_client_that_hangs_up_leaves_all_of_its_file(kestrel: Kestrel) -> None:
    count = 400_000
    lines = "\n".join(map(tables.prefix, range(count)))
    request = json.dumps({"words": ["announce", "--file", "-"], "input": len(lines)})
    client = RawClient(kestrel, f"{request}\n{lines}".encode())
    wait_for(lambda: int(kestrel.summary()["routes"]) > 1, "the first routes")
    client.close()
    # The rest still goes at the table's pace, so only one slice can be left when it is logged.
    wait_for(lambda: "(kestrelctl)" in kestrel.log(), "the last slice")
    assert kestrel.summary()["routes"] > count - 4096
    wait_equal(lambda: kestrel.summary()["routes"], count + 1)


def test_a_files_lease_ends_in_a_few_lines_of_log(kestrel: Kestrel) -> None:
    kestrel.ctl("announce", "--file", file_of(kestrel, *MANY), "--lease", "1")
    wait_equal(lambda: set(kestrel.routes()), {LISTED})
    assert 0 < wait_for(lambda: kestrel.log().count("ran out"), "the log") < 10
