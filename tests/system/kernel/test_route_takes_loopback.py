"""No learned route takes the host's loopback or multicast addresses."""

from harness.border import PREFIX, Border
from harness.kernel import interface_to, kernel_prefixes
from harness.network import Network
from harness.waiting import wait_equal


def test_route_takes_loopback(network: Network) -> None:
    border = Border(network)
    border.start()
    border.first.announce("127.0.0.0/24", "224.0.0.5/32", PREFIX)
    wait_equal(lambda: PREFIX in border.customer.routes(), True)
    border.kestrel.wait_settled()
    assert kernel_prefixes(border.host) == {PREFIX}
    assert interface_to(border.host, "127.0.0.53") == "lo"
