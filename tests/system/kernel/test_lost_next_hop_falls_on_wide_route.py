"""A next hop that has lost its own route is dead, whichever way the default is written."""

import pytest

from harness.border import INSIDE, INSIDE6, PREFIX, PREFIX6, Border, announce_via
from harness.network import Network


@pytest.mark.parametrize("wide, hop, prefix, inside", [
    ("128.0.0.0/1", "172.16.0.9", PREFIX, INSIDE), ("2000::/3", "2001:db9::9", PREFIX6, INSIDE6)])
def test_the_backup_takes_over(network: Network, wide: str, hop: str, prefix: str,
                               inside: str) -> None:
    border, version = Border(network), 6 if ":" in hop else 4
    outer, inner = ("fd00::98", "fd00::99") if version == 6 else ("10.0.0.98", "10.0.0.99")
    border.host.ip(f"route add {wide} via {outer}")
    border.start()
    announce_via(border.first, prefix, hop)
    border.customer.wait_route(prefix)  # it has never had more, so that route serves
    border.second.announce(prefix, path=[64502, 7])
    for _ in range(2):
        border.host.ip(f"route add {hop} via {inner}")
        border.wait_gateway(inside, inner)
        border.host.ip(f"route delete {hop}")
        border.wait_gateway(inside, border.second.host.address(version))
