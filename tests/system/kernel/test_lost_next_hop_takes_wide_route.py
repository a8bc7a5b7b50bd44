"""forwarding.md: a next hop that loses its specific route does not fall back on 2000::/3.

The provider gives its loopback and its link-local address as next hop. Once the route to the
loopback is gone, packets may go to that link-local address, or to the second provider.
"""

import time

import pytest

from harness import wire
from harness.border import Border
from harness.kernel import gateway_to
from harness.network import Network

PREFIX, INSIDE, LOOPBACK, LINK_LOCAL = "2001:db8::/32", "2001:db8::1", "2001:db9::1", "fe80::77"


@pytest.mark.parametrize("way", ["via fd00::99", "dev eth0"])
@pytest.mark.parametrize("wide", ["2000::/3", pytest.param("::/0", id="control")])
def test_lost_route(network: Network, wide: str, way: str) -> None:
    border = Border(network)
    first, second = border.first, border.second
    border.host.ip(f"route add {wide} {way}", f"route add {LOOPBACK} via {first.host.ipv6}")
    border.start()
    values = first.attributes(None)
    del values[wire.NEXT_HOP]
    values[wire.MP_REACH] = wire.mp_reach(6, wire.packed(LOOPBACK) + wire.packed(LINK_LOCAL),
                                          wire.nlri([PREFIX]))
    first.send(wire.update(b"".join(wire.attribute(*item) for item in values.items())))
    second.announce(PREFIX, path=[64502, 7])
    border.customer.wait_route(PREFIX)
    border.wait_gateway(INSIDE, first.host.ipv6)
    border.host.ip(f"route del {LOOPBACK}")
    time.sleep(6)
    print(border.host.run("ip", "-6", "route"), border.kestrel.ctl("explain", PREFIX))
    assert gateway_to(border.host, INSIDE) in (LINK_LOCAL, second.host.ipv6)
