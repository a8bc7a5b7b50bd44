"""A learned route for a multihop neighbor's address beats a wider one, even if it is left out."""

import pytest

from harness.border import Border
from harness.kernel import gateway_to
from harness.network import Network
from harness.waiting import wait_for

DISTANT = "172.16.1.5"


def check(network: Network, options: str, wider: str) -> None:
    border = Border(network)
    kestrel = border.kestrel
    border.host.ip(f"route add default via {border.first.address} metric 100 {options}")
    kestrel.neighbors.append({"address": DISTANT, "asn": 64501, "relationship": "provider"})
    border.start()
    border.first.announce(f"{DISTANT}/32")
    border.second.announce(wider)
    border.customer.wait_route(f"{DISTANT}/32")
    wait_for(lambda: wider in kestrel.routes(), "the wider route")
    kestrel.wait_settled()
    print(border.host.run("ip", "route"), kestrel.ctl("explain", DISTANT))
    assert gateway_to(border.host, DISTANT) == border.first.address


@pytest.mark.parametrize("wider", ["172.16.0.0/16", "0.0.0.0/0"])
def test_host_route_yields_to_a_wider_one(network: Network, wider: str) -> None:
    check(network, "proto dhcp src 10.0.0.1", wider)


def test_host_route_yields_to_a_wider_one_control(network: Network) -> None:
    check(network, "proto dhcp", "172.16.0.0/16")
