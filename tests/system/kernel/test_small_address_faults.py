"""Two small faults in what is known of the host's IPv6 addresses."""

import pytest

from harness.border import INSIDE6, PREFIX6, Border
from harness.kernel import kernel_routes
from harness.network import Network
from harness.waiting import wait_equal

OWN = "2001:db9::53"


@pytest.mark.parametrize("peer", ["fd77::2", pytest.param("fd77::1", id="control")])
def test_an_address_whose_peer_changed_is_withdrawn(network: Network, peer: str) -> None:
    border = Border(network)
    border.kestrel.more_config = f'[[originate]]\nprefixes = ["{OWN}/128"]\n'
    border.start()
    border.host.ip(f"address add {OWN} peer fd77::1/128 dev eth0")
    border.first.wait_route(f"{OWN}/128")
    border.host.ip(f"address replace {OWN} peer {peer}/128 dev eth0")
    border.host.ip(f"address delete {OWN} peer {peer}/128 dev eth0")
    border.first.wait_withdrawn(f"{OWN}/128")


@pytest.mark.parametrize("twin", [OWN, pytest.param("2001:db9::54", id="control")])
def test_a_source_that_is_tentative_on_another_link_counts(network: Network, twin: str) -> None:
    border = Border(network)
    border.kestrel.more_config += f'source = "{OWN}"\n'
    border.host.ip(f"address add {OWN}/128 dev lo", "link add spare type veth peer name unplugged",
                   "link set spare up")
    border.host.add_tentative_address(f"{twin}/64", "spare")
    border.start()
    border.first.announce(PREFIX6)
    border.wait_gateway(INSIDE6, border.first.host.ipv6)
    wait_equal(lambda: kernel_routes(border.host)[0].get("prefsrc"), OWN)
