"""A learned multipath route must leave the host's way to a distant neighbor alone."""

import time
from pathlib import Path

import pytest

from harness.border import end_table
from harness.kernel import route_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

NEIGHBOR, LEARNED = "203.0.113.9", "203.0.113.0/24"


@pytest.mark.parametrize("static", ["203.0.0.0/16", f"{LEARNED} metric 5000"])
@pytest.mark.parametrize("multipath", [2, pytest.param(1, id="control")])
def test_the_neighbor_keeps_its_way(network: Network, multipath: int, static: str) -> None:
    kestrel = Kestrel(network)
    first, second = (Speaker(network, 64501).attach(kestrel, "provider") for _ in range(2))
    kestrel.neighbors.append(
        {"address": NEIGHBOR, "asn": 64510, "relationship": "provider", "passive": True})
    kestrel.more_config = f"[fib]\nmultipath = {multipath}\n"
    kestrel.host.ip(f"route add {static} via {first.address}")
    with kestrel.host.entered():
        Path("/proc/sys/net/ipv4/fib_multipath_hash_policy").write_text("1")
    start_with(kestrel, first, second)
    for speaker in first, second:
        speaker.announce(LEARNED, path=[64501, 7])
        end_table(speaker)
    kestrel.wait_settled()
    time.sleep(1)
    assert {route_to(kestrel.host, NEIGHBOR, "ipproto", "tcp", "sport", str(port), "dport", "179")
            .get("gateway") for port in range(40000, 40040)} == {first.address}
