"""`explain ADDRESS` shows the route that carries its traffic."""

import pytest

from harness.kernel import gateway_to, interface_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX, ADDRESS, DEFAULT = "11.0.0.0/24", "11.0.0.5", "0.0.0.0/0"


def shows_the_default_route(network: Network, relationship: str, path: list[int]) -> bool:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]"
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    other = Speaker(network, 64502).attach(kestrel, relationship)
    start_with(kestrel, provider, other)
    provider.announce(DEFAULT)
    other.announce(PREFIX, path=path)
    wait_equal(lambda: len(kestrel.query("show", "offers")), 2)
    wait_equal(lambda: gateway_to(kestrel.host, ADDRESS), provider.address)
    return any(line["prefix"] == DEFAULT for line in kestrel.query("explain", ADDRESS))


@pytest.mark.parametrize("relationship", ["feed", "route-server-client"])
def test_the_route_in_use_is_shown(network: Network, relationship: str) -> None:
    assert shows_the_default_route(network, relationship, [64502])


def test_the_route_in_use_is_shown_control(network: Network) -> None:
    assert shows_the_default_route(network, "feed", [64502, 64500])  # which is rejected


def names_the_hosts_route(network: Network, is_own: bool, metric: int) -> bool:
    kestrel = Kestrel(network, originate=[PREFIX] if is_own else [])
    kestrel.more_config = "[fib]"
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.host.ip("link add lan up type veth peer name far", "link set far up",
                    f"route add {PREFIX} via 10.1.0.2 dev lan onlink metric {metric}" if is_own
                    else f"address add 11.0.0.1/24 dev lan metric {metric}")
    start_with(kestrel, provider)
    provider.announce(PREFIX)
    wait_equal(lambda: set(kestrel.routes()), {PREFIX})
    kestrel.wait_settled()
    assert interface_to(kestrel.host, ADDRESS) == "lan"
    return any(line["kind"] == "host" for line in kestrel.query("explain", ADDRESS))


KINDS = pytest.mark.parametrize("is_own", [False, True], ids=["connected_subnet", "own_prefix"])


@KINDS
def test_the_hosts_route_is_named(network: Network, is_own: bool) -> None:
    assert names_the_hosts_route(network, is_own, metric=100)


@KINDS
def test_the_hosts_route_is_named_control(network: Network, is_own: bool) -> None:
    assert names_the_hosts_route(network, is_own, metric=10)
