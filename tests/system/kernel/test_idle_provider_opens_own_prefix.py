"""An own prefix must not circle because the session with one multihop provider is down."""

import socket
import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.probe import expired_packets
from harness.traffic import make_router
from harness.waiting import wait_equal

BLOCK, LOOPBACK = "2001:db8::/32", "2001:db8::1"  # the first provider's
OWN, UNUSED = "2001:db8:100::/48", "2001:db8:100:dead::1"


@pytest.mark.parametrize("is_disabled", [True, pytest.param(False, id="control")])
def test_unused_space_does_not_circle(network: Network, is_disabled: bool) -> None:
    ours = Kestrel(network, 64500, originate=[OWN])
    first, second = Kestrel(network, 64501), Kestrel(network, 64502)
    one, two = Cable(1, ours.host, first.host), Cable(2, ours.host, second.host)
    between = Cable(3, first.host, second.host)
    first.host.ip(f"address add {LOOPBACK} dev lo")
    ours.host.ip(f"route add {BLOCK} via {one.far.ipv6}")
    ours.neighbors += [{"address": LOOPBACK, "asn": 64501, "relationship": "provider"},
                       {"address": two.far.ipv6, "asn": 64502, "relationship": "provider"}]
    first.neighbors += [{"address": one.near.ipv6, "asn": 64500, "relationship": "customer",
                         "local_address": LOOPBACK},
                        {"address": between.far.ipv6, "asn": 64502, "relationship": "peer"}]
    second.neighbors += [{"address": two.near.ipv6, "asn": 64500, "relationship": "customer"},
                         {"address": between.near.ipv6, "asn": 64501, "relationship": "peer"}]
    outsider = network.host()
    outsider.ip(f"route add ::/0 via {second.host.ipv6}")
    routers = ours, first, second
    for router in routers:
        make_router(router.host)
        router.more_config = "[fib]\n"
        router.start()
    wait_equal(lambda: gateway_to(first.host, UNUSED), one.near.ipv6)
    wait_equal(lambda: gateway_to(second.host, UNUSED), two.near.ipv6)
    if is_disabled:
        ours.ctl("disable", LOOPBACK)
        wait_equal(lambda: gateway_to(first.host, UNUSED), between.far.ipv6)
    time.sleep(5)
    with outsider.entered(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as udp:
        for _ in range(10):
            udp.sendto(b"probe", (UNUSED, 9))
    time.sleep(2)
    print(ours.host.run("ip", "-6", "route"))
    assert expired_packets(router.host for router in routers) == 0


def test_the_provider_has_been_down_from_the_start(network: Network) -> None:
    ours = Kestrel(network, 64500, originate=[OWN])
    ours.host.ip(f"route add {BLOCK} via {network.host().ipv6}")
    ours.neighbors.append({"address": LOOPBACK, "asn": 64501, "relationship": "provider"})
    ours.more_config = "[fib]\n"
    ours.start()
    wait_equal(lambda: kernel_prefixes(ours.host), {OWN})


@pytest.mark.parametrize("loss", ["link", "route", "before the start"])
def test_a_provider_that_falls_under_our_block_makes_no_exit(network: Network, loss: str) -> None:
    """Here the block is ours, and leads to the core. A link that is shut loses its IPv6 subnet."""
    ours, core = Kestrel(network, 64500, originate=[OWN]), network.host()
    cable = Cable(1, ours.host, network.host())
    ours.host.ip(f"route add {BLOCK} via {core.ipv6}")
    if loss == "before the start":
        ours.neighbors.append({"address": core.ipv6, "asn": 64500})
    else:
        ours.host.ip("address add 2001:db8::2/64 dev cable1" if loss == "link"
                     else f"route add {LOOPBACK} via {cable.far.ipv6}")
    ours.neighbors.append({"address": LOOPBACK, "asn": 64501, "relationship": "provider"})
    ours.more_config = "[fib]\n"
    ours.start()
    ours.wait_settled()
    cable.near.set_up(False)
    time.sleep(2)
    assert gateway_to(ours.host, UNUSED) == core.ipv6
