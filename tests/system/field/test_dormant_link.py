"""A dormant link carries packets, and Linux keeps its routes. So must we."""

import pytest

from harness.border import INSIDE, INSIDE6, OTHER, PREFIX, PREFIX6, Border, via
from harness.kernel import gateway_to
from harness.network import Network


@pytest.mark.parametrize("state", ["dormant", "testing"])
def test_dormant_link(network: Network, state: str) -> None:
    border = Border(network)
    border.start()
    for prefix in (PREFIX, PREFIX6):
        border.first.announce(prefix)
        border.customer.wait_route(prefix)
    border.first.announce(OTHER, more=via("172.16.0.1"))
    border.host.ip("link set eth0 mode dormant", f"link set eth0 state {state}",
                   "route add 172.16.0.1 via 10.0.0.99")
    border.customer.wait_route(OTHER)  # so the daemon has seen the link's state too
    assert gateway_to(border.host, INSIDE) == border.first.host.ipv4
    assert gateway_to(border.host, INSIDE6) == border.first.host.ipv6
    border.kestrel.assert_never_reset(border.first)
