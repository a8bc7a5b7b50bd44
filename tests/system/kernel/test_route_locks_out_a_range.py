"""A learned route for part of a range's LAN keeps its callers from ever getting a session."""

import pytest

from harness.border import Border
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.parametrize("key", [pytest.param("range", marks=pytest.mark.xfail(reason="bug 197")),
                                 pytest.param("address", id="control")])
def test_route_locks_out_a_range(network: Network, key: str) -> None:
    border, server = Border(network), Kestrel(network, 64510)
    where = "10.0.0.0/24" if key == "range" else server.address
    border.kestrel.neighbors.append({key: where, "asn": 64510, "relationship": "customer"})
    border.start()
    border.first.announce(f"{server.address}/32")
    wait_equal(lambda: border.kestrel.neighbor(border.first)["received"], 1)
    border.kestrel.wait_settled()
    assert gateway_to(border.host, server.address) is None  # or no SYN-ACK reaches it
