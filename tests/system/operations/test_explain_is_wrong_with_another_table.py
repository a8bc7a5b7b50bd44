"""`explain` knows our route in another table, whichever packets a rule sends there."""

import pytest

from harness.border import INSIDE, PREFIX, Border
from harness.kernel import route_to
from harness.network import Network


def check(network: Network, table: int, selector: str) -> None:
    border = Border(network)
    border.kestrel.more_config = f"[fib]\ntable = {table}\n"
    border.host.run("sysctl", "net.ipv4.ip_forward=1")
    border.host.ip("route add default via 10.0.0.99",
                   "rule add pref 10 lookup main suppress_prefixlength 0",
                   f"rule add pref 20 {selector} lookup {table}")
    border.start()
    border.first.announce(PREFIX)
    border.customer.wait_route(PREFIX)
    border.kestrel.wait_settled()
    forwarded = route_to(border.host, INSIDE, "from", border.customer.address, "iif", "eth0")
    assert forwarded["gateway"] == border.first.address
    answer = border.kestrel.ctl("explain", INSIDE)
    assert "this host" not in answer, answer.splitlines()[-1]


@pytest.mark.parametrize("selector", ["from all", "iif eth0", "not iif lo"])
def test_explain_is_wrong_with_another_table(network: Network, selector: str) -> None:
    check(network, 100, selector)


def test_explain_is_wrong_with_another_table_control(network: Network) -> None:
    check(network, 254, "from all")
