"""`explain` says that a request discards only where it does."""

import pytest

from harness import wire
from harness.border import INSIDE, PREFIX, Border
from harness.kernel import gateway_to
from harness.network import Network


@pytest.mark.parametrize("table, route, forwards", [
    (254, INSIDE, True), (254, f"{INSIDE} metric 99", False), (254, PREFIX, False),
    (100, PREFIX, True), (100, "default", False)])
def test_explain_says_whether_a_request_discards(network: Network, table: int, route: str,
                                                 forwards: bool) -> None:
    border = Border(network)
    border.kestrel.more_config += f"table = {table}\n"
    border.host.ip("rule add pref 100 lookup main suppress_prefixlength 0",
                   f"rule add pref 200 lookup {table}", f"route add {route} via 10.0.0.99")
    allowed = border.host.write("allowed.txt", f"{PREFIX}\n")
    border.kestrel.neighbors[2].update(blackhole=True, allow_prefixes_file=str(allowed))
    border.kestrel.neighbors[0].update(blackhole=True)
    border.start()
    border.customer.announce(f"{INSIDE}/32", more={wire.COMMUNITIES: wire.u16(65535, 666)})
    border.first.wait_route(f"{INSIDE}/32")
    assert (gateway_to(border.host, INSIDE) is not None) == forwards
    answer = border.kestrel.ctl("explain", INSIDE)
    assert ("still forwards it" if forwards else "which discards") in answer
