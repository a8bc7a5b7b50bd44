"""Without the link's IPv4 subnet, an IPv6 session's IPv4 routes go to the neighbor.

That holds whatever has happened since the session began.
"""

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

PREFIX, INSIDE = "192.0.2.0/24", "192.0.2.1"


@pytest.mark.parametrize("before", ["upgrade", "unreachable", "control"])
def test_routes_outlast_the_subnet(network: Network, before: str) -> None:
    near, far = Upgradable(network, 64500), Kestrel(network, 64501, originate=[PREFIX])
    cable = Cable(1, near.host, far.host)
    near.add_neighbor(far, "provider", address=cable.far.ipv6)
    far.add_neighbor(near, "customer", address=cable.near.ipv6)
    near.more_config = "[fib]\n"
    near.start()
    far.start()
    wait_equal(lambda: gateway_to(near.host, INSIDE), cable.far.ipv4)
    near.ctl("wait", "settled")
    if before == "upgrade":
        near.upgrade()
        near.ctl("wait", "settled")
    elif before == "unreachable":
        near.host.ip(f"route add unreachable {cable.far.ipv4}")
        wait_equal(lambda: near.host.run("ip", "route", "show", PREFIX), "")
        near.host.ip(f"route del unreachable {cable.far.ipv4}")
    wait_equal(lambda: gateway_to(near.host, INSIDE), cable.far.ipv4)

    near.host.ip(f"address del {cable.near.ipv4}/24 dev {cable.near.name}")
    wait_equal(lambda: gateway_to(near.host, INSIDE), cable.far.ipv6)
