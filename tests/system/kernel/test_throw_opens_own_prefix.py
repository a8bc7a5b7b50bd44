"""A management table that a rule picks by source must not make an own prefix circle."""

import socket
import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes, route_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.probe import expired_packets
from harness.traffic import make_router
from harness.waiting import wait_equal

OWN, UNUSED = "2001:db8::/32", "2001:db8:dead::1"


@pytest.mark.parametrize("subnet", ["2001:db8:1", pytest.param("2001:db9:1", id="control")])
def test_unused_space_does_not_circle(network: Network, subnet: str) -> None:
    ours, provider = Kestrel(network, 64500, originate=[OWN]), Kestrel(network, 64501)
    uplink = Cable(1, ours.host, provider.host)
    Cable(2, ours.host, network.host())
    ours.neighbors.append({"address": uplink.far.ipv6, "asn": 64501, "relationship": "provider"})
    provider.neighbors.append(
        {"address": uplink.near.ipv6, "asn": 64500, "relationship": "customer"})
    outsider = network.host()
    outsider.ip(f"route add ::/0 via {provider.host.ipv6}")
    ours.host.ip(f"address add {subnet}::2/64 dev cable2", f"route add ::/0 via {uplink.far.ipv6}",
                 f"route add {subnet}::/64 dev cable2 table 200",
                 f"route add ::/0 via {subnet}::1 table 200")
    for rule in ("pref 10 lookup main suppress_prefixlength 0", "pref 20 lookup 100",
                 f"pref 30 from {subnet}::2 lookup 200"):
        ours.host.run("ip", "-6", "rule", "add", *rule.split())
    ours.more_config, provider.more_config = "[fib]\ntable = 100\n", "[fib]\n"
    for router in ours, provider:
        make_router(router.host)
        router.start()
    wait_equal(lambda: gateway_to(provider.host, UNUSED), uplink.near.ipv6)
    time.sleep(2)
    with outsider.entered(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as udp:
        for _ in range(10):
            udp.sendto(b"probe", (UNUSED, 9))
    time.sleep(2)
    print(ours.host.run("ip", "-6", "route", "show", "table", "100"))
    assert expired_packets([ours.host, provider.host]) == 0


@pytest.mark.parametrize("table", [254, 100])
@pytest.mark.parametrize("version, own, middle, inner, inside, unused", [
    (4, "203.0.113.0/24", "203.0.113.0/26", "203.0.113.0/28", "203.0.113.7", "203.0.113.200"),
    (6, OWN, "2001:db8:1::/48", "2001:db8:1::/64", "2001:db8:1::7", UNUSED)])
def test_only_the_inner_route_is_let_through(network: Network, table: int, version: int, own: str,
                                             middle: str, inner: str, inside: str,
                                             unused: str) -> None:
    ours = Kestrel(network, 64500, originate=[own])
    host, (marked, plain) = ours.host, (network.host().address(version) for _ in range(2))
    host.ip(f"route add {inner} via {marked} table 200",
            f"route add default via {marked} table 200")
    for rule in f"pref 20 lookup {table}", "pref 30 fwmark 1 lookup 200":
        host.run("ip", f"-{version}", "rule", "add", *rule.split())
    ours.more_config = f"[fib]\ntable = {table}\n"
    ours.start()
    wait_equal(lambda: kernel_prefixes(host), {own, inner})
    assert route_to(host, inside, "mark", "1").get("gateway") == marked
    assert route_to(host, unused, "mark", "1") == {}
    host.ip(f"route add {middle} via {plain} table {table}")  # which no `throw` may hide
    wait_equal(lambda: gateway_to(host, inside), plain)
    host.ip(f"route delete {middle} table {table}")
    wait_equal(lambda: route_to(host, inside, "mark", "1").get("gateway"), marked)
    host.ip(f"route delete {inner} table 200")
    wait_equal(lambda: kernel_prefixes(host), {own})
