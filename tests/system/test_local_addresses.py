"""Origination follows each way in which a Linux host can answer for an address."""

import socket
import struct

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

SERVICE, SERVICE6 = "203.0.113.53/32", "2001:db8::53/128"
AGGREGATE = "198.51.100.0/24"
MARKER = "192.0.2.9/32"
IPV6_JOIN_ANYCAST = 27


def following(network: Network, service: str, fib: str = "") -> Kestrel:
    kestrel = Kestrel(network)
    kestrel.more_config = f"""{fib}
        [[originate]]
        prefixes = ["{service}", "{MARKER}"]
        [[originate]]
        prefixes = ["{AGGREGATE}"]
        while_host_has = ["{service}"]
        """
    kestrel.start()
    return kestrel


def wait_originated(kestrel: Kestrel, *prefixes: str) -> None:
    wait_equal(lambda: set(kestrel.routes()), set(prefixes))


@pytest.mark.parametrize("fib", ["", "[fib]"], ids=["without_fib", "with_fib"])
@pytest.mark.parametrize("service, command", [
    (SERVICE, f"address add {SERVICE} dev lo scope host"),
    (SERVICE, f"address add {SERVICE} dev eth0 scope host"),
    (SERVICE, "address add 203.0.113.1/24 dev lo"),
    (SERVICE, f"route add local {SERVICE} dev lo"),
    (SERVICE, "route add local 203.0.113.0/24 dev lo"),
    (SERVICE, "route add local 203.0.113.0/24 dev lo table main"),
    (SERVICE6, "route add local 2001:db8::/64 dev lo")])
def test_a_prefix_comes_and_goes_with_its_cause(network: Network, service: str, command: str,
                                                fib: str) -> None:
    kestrel = following(network, service, fib)
    kestrel.host.ip(command, f"address add {MARKER} dev lo")
    wait_originated(kestrel, service, AGGREGATE, MARKER)
    kestrel.host.ip(f"address delete {MARKER} dev lo")  # which must take no other route along
    wait_originated(kestrel, service, AGGREGATE)
    assert "No session or route would change" in kestrel.ctl("plan")
    kestrel.host.ip(command.replace(" add ", " delete "))
    wait_originated(kestrel)


def test_an_anycast_address_counts_while_it_is_joined_and_has_a_carrier(network: Network) -> None:
    kestrel = following(network, SERVICE6)
    cable = Cable(1, kestrel.host, network.host())
    kestrel.host.ip("address add 2001:db8::1/64 dev cable1")
    with kestrel.host.entered(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as server:
        server.setsockopt(socket.IPPROTO_IPV6, IPV6_JOIN_ANYCAST, struct.pack(
            "16sI", socket.inet_pton(socket.AF_INET6, "2001:db8::53"), cable.near.index))
        wait_originated(kestrel, SERVICE6, AGGREGATE)
        cable.far.set_up(False)
        wait_originated(kestrel)
        cable.far.set_up(True)
        wait_originated(kestrel, SERVICE6, AGGREGATE)
    wait_originated(kestrel)


def test_a_part_a_broadcast_address_and_a_local_default_do_not_count(network: Network) -> None:
    kestrel = following(network, "203.0.113.0/24")
    kestrel.host.ip("route add local 203.0.113.0/25 dev lo",
                    "route add broadcast 203.0.112.0/23 dev eth0",
                    "route add local default dev lo table main", f"address add {MARKER} dev lo")
    wait_originated(kestrel, MARKER)


def test_an_address_with_host_scope_is_connected(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = """[[originate]]
        from = "connected"
        policy = { if.prefix = ["10.0.0.0/24", "fd00::/64"], then = "reject" }
        """
    kestrel.host.ip(f"address add {SERVICE} dev lo scope host")
    kestrel.start()
    wait_originated(kestrel, SERVICE)
