"""After a graceful restart, our old kernel route keeps a multihop session down for 30 s.

Promise: "A learned route must not cut off a BGP session" (docs/forwarding.md). The provider is
reached by the host's default route, and announces the prefix around its own address. The host's
gateway fails over while Kestrel is stopped. The old route still sends the provider's address to the
dead gateway, so the session waits for the recovery, which waits for the session. After 30 s Kestrel
gives up, removes all that provider's routes, and ends its table without them.
"""

import time

from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.waiting import wait_equal, wait_for


def seconds_to_return(network: Network, graceful: bool, prefix: str = "192.0.2.0/24",
                      absent: str | None = None, answers_arp: bool = False) -> float:
    kestrel = Kestrel(network, graceful_restart=graceful)
    kestrel.more_config = "[fib]\n"
    provider = Kestrel(network, 64501, graceful_restart=graceful, originate=[prefix])
    provider.host.ip("address add 192.0.2.1/32 dev lo", "address add 10.0.0.100/24 dev eth0",
                     "address add 10.0.0.101/24 dev eth0")
    kestrel.host.ip("route add default via 10.0.0.100")
    kestrel.add_neighbor(provider, "provider", address="192.0.2.1")
    provider.add_neighbor(kestrel, "customer", local_address="192.0.2.1")
    if absent:
        kestrel.neighbors.append({"address": absent, "asn": 64502, "relationship": "peer"})
    kestrel.start()
    provider.start()
    wait_for(kestrel.routes, "the provider's route")
    kestrel.wait_settled()
    kestrel.stop()
    provider.host.ip("address del 10.0.0.100/24 dev eth0")
    if answers_arp:
        network.host().ip("address add 10.0.0.100/24 dev eth0")
    kestrel.host.ip("route replace default via 10.0.0.101", "neigh flush all")
    start = time.monotonic()
    kestrel.start()
    wait_for(kestrel.routes, "the provider's route")
    seconds = time.monotonic() - start
    # No exemption stays.
    wait_equal(lambda: kernel_prefixes(kestrel.host), {prefix.removesuffix("/32")})
    return seconds


def test_leftover_route_locks_out_a_neighbor(network: Network) -> None:
    seconds = seconds_to_return(network, graceful=True)
    assert seconds < 20


def test_leftover_route_locks_out_a_neighbor_control(network: Network) -> None:
    assert seconds_to_return(network, graceful=False) < 20


def test_a_leftover_for_just_the_neighbors_address(network: Network) -> None:
    assert seconds_to_return(network, graceful=True, prefix="192.0.2.1/32") < 20


def test_that_leftover_while_an_adjacent_neighbor_is_absent(network: Network) -> None:
    seconds = seconds_to_return(network, graceful=True, prefix="192.0.2.1/32", absent="10.0.0.50")
    assert seconds < 20


@known_bug("a leftover host route stays while its gateway answers ARP")
def test_that_leftover_if_the_old_gateway_only_stops_forwarding(network: Network) -> None:
    seconds = seconds_to_return(network, graceful=True, prefix="192.0.2.1/32", absent="10.0.0.50",
                                answers_arp=True)
    with symptom():
        assert seconds < 20
