"""An IPv6 route expires without a word, and Linux removes it only at its next collection."""

from harness.border import INSIDE6, PREFIX6, Border, announce_via
from harness.kernel import gateway_to
from harness.network import Network
from harness.waiting import wait_equal

ROUTE = "route append fd00:aa::/64 via fd00::98 metric 10"


def test_a_next_hop_leaves_an_expired_route_until_it_is_renewed(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add fd00:aa::/64 via fd00::99 metric 20")
    border.start()
    announce_via(border.first, PREFIX6, "fd00:aa::9")
    border.wait_gateway(INSIDE6, "fd00::99")
    border.host.ip(f"{ROUTE} expires 600")
    border.wait_gateway(INSIDE6, "fd00::98")
    border.host.ip(f"{ROUTE.replace('append', 'replace')} expires 1")
    wait_equal(lambda: gateway_to(border.host, INSIDE6), "fd00::99", patience=20)  # of 30 s
    # As a router advertisement does, this renews the route and tells nobody.
    border.host.attempt("ip", *ROUTE.split(), "expires", "600")
    border.wait_gateway(INSIDE6, "fd00::98")
