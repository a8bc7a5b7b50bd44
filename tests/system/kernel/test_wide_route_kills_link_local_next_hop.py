"""A static 2000::/3 towards a neighbor must not make that neighbor's own routes ineligible."""

import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

PREFIXES = {"192.0.2.0/24", "2001:db8::/32"}


def routes_after(network: Network, before: list[str], changes: list[str]) -> set[str]:
    """The session is between link-local addresses. The provider's end also has a global one."""
    ours, provider = Kestrel(network, 64500), Kestrel(network, 64501, originate=sorted(PREFIXES))
    cable = Cable(1, ours.host, provider.host)
    provider.host.ip("address del fd00:1::2/64 dev cable1",
                     "address add 2001:db9::2/128 dev cable1")
    ours.host.ip("address del fd00:1::1/64 dev cable1", *before)
    ours.neighbors.append({"address": cable.far.link_local, "interface": "cable1", "asn": 64501,
                           "relationship": "provider"})
    provider.neighbors.append({"address": cable.near.link_local, "interface": "cable1",
                               "asn": 64500, "relationship": "customer"})
    customer = Speaker(network, 64502).attach(ours, "customer")
    ours.more_config = "[fib]\n"
    provider.start()
    ours.start()
    customer.connect(ours)
    wait_equal(lambda: set(customer.routes()), PREFIXES)
    assert gateway_to(ours.host, "2001:db8::1") == "fe80::2"
    for change in changes:
        ours.host.ip(change)
        time.sleep(1)
    time.sleep(5)
    print(ours.ctl("explain", "192.0.2.0/24"), ours.ctl("show", "neighbors"))
    return set(customer.routes())


@pytest.mark.parametrize("wide", ["2000::/3", pytest.param("::/0", id="control")])
def test_the_route_is_added(network: Network, wide: str) -> None:
    assert routes_after(network, [], [f"route add {wide} via fe80::2 dev cable1"]) == PREFIXES


@pytest.mark.parametrize("wide", ["2000::/3", pytest.param("::/0", id="control")])
def test_the_route_is_written_anew(network: Network, wide: str) -> None:
    add = f"route add {wide} via fe80::2 dev cable1"
    assert routes_after(network, [add], [f"route del {wide}", add]) == PREFIXES


@pytest.mark.parametrize("way", ["via fe80::3 dev cable1", "dev cable1"])
def test_the_route_leads_elsewhere_on_the_link(network: Network, way: str) -> None:
    assert routes_after(network, [], [f"route add 2000::/3 {way}"]) == PREFIXES
