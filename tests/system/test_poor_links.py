"""Links that lose some packets, and hosts that do not forward, are avoided."""

import signal
from pathlib import Path

import pytest

from harness.firewall import BFD, dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal, wait_for

LONG = 3600  # a hold time that plays no part
PREFIX = "192.0.2.0/24"
PREFIX6 = "2001:db8:1::/48"
OWN = "198.51.100.0/24"


def provider_and_customer(network: Network) -> tuple[Kestrel, Kestrel]:
    """With an interval of their own, BFD goes on at its pace on a busy host."""
    provider = Kestrel(network, 64500, hold_time=LONG)
    customer = Kestrel(network, 64501, hold_time=LONG, originate=[PREFIX])
    provider.add_neighbor(customer, "customer", bfd=True, bfd_interval_ms=100, bfd_multiplier=250)
    customer.add_neighbor(provider, "provider", bfd=True, bfd_interval_ms=100, bfd_multiplier=250)
    provider.start()
    customer.start()
    wait_equal(lambda: provider.neighbor(customer)["loss"], 0)
    return provider, customer


@pytest.mark.parametrize("match, fault, words", [
    ("numgen inc mod 4 0", "lossy", "losing packets"),
    ("meta length gt 1496", "large_packets_lost", "dropping large packets")])
def test_a_fault_in_one_direction_is_named_at_both_ends_until_a_reload_turns_that_off(
        network: Network, match: str, fault: str, words: str) -> None:
    provider, customer = provider_and_customer(network)
    with dropping(customer.host, f"{BFD} {match}"):
        for router, other in (provider, customer), (customer, provider):
            wait_for(lambda: fault in router.neighbor(other)["faults"], "the fault to be found")
        wait_equal(provider.routes, {PREFIX: (64501,) * 6})
        assert words in provider.log()
        assert words in provider.ctl("show", "neighbors")
        assert words in provider.ctl("explain", PREFIX)

        provider.neighbors[0]["avoid_poor_link"] = False
        provider.reload()
        wait_equal(provider.routes, {PREFIX: (64501,)})
        assert provider.neighbor(customer)["established_count"] == 1


def test_pauses_that_make_bfd_end_the_session_are_no_flapping(network: Network) -> None:
    provider, customer = provider_and_customer(network)
    for router in provider, customer:
        router.neighbors[0]["bfd_multiplier"] = 10
        router.reload()
    for _ in range(2):
        wait_equal(provider.routes, {PREFIX: (64501,)})
        wait_equal(lambda: provider.neighbor(customer)["loss"], 0)
        customer.process.send_signal(signal.SIGSTOP)
        wait_equal(provider.routes, {})
        customer.process.send_signal(signal.SIGCONT)
    wait_for(provider.routes, "the session to return")
    assert "poor" not in provider.log()


def test_a_host_offers_transit_only_in_the_families_that_it_forwards(network: Network) -> None:
    origin = Kestrel(network, 64501, hold_time=LONG, originate=[PREFIX, PREFIX6])
    carrier = Kestrel(network, 64500, hold_time=LONG, originate=[OWN])
    carrier.more_config = "[fib]"
    reader = Kestrel(network, 64502, hold_time=LONG)
    carrier.host.run("sysctl", "net.ipv6.conf.all.forwarding=0")
    for customer in origin, reader:
        carrier.add_neighbor(customer, "customer")
        customer.add_neighbor(carrier, "provider")
    for router in origin, carrier, reader:
        router.start()
    wait_equal(lambda: set(carrier.routes()), {PREFIX, PREFIX6, OWN})
    wait_equal(lambda: set(reader.routes()), {PREFIX, OWN})

    carrier.host.run("sysctl", "net.ipv4.ip_forward=0", "net.ipv6.conf.all.forwarding=1")
    wait_equal(lambda: set(reader.routes()), {PREFIX6, OWN})
    assert carrier.summary()["forwarding"] == ["ipv6"]
    assert "does not forward" in carrier.ctl("explain", PREFIX)

    carrier.host.run("sysctl", "net.ipv4.ip_forward=1")
    wait_equal(lambda: set(reader.routes()), {PREFIX, PREFIX6, OWN})


@pytest.mark.skipif(not Path("/proc/sys/net/ipv6/conf/all/force_forwarding").exists(),
                    reason="needs Linux 6.17")
def test_ipv6_forwarding_that_is_forced_on_one_interface_counts(network: Network) -> None:
    router = Kestrel(network)
    router.more_config = "[fib]"
    router.host.run("sysctl", "net.ipv6.conf.all.forwarding=0",
                    "net.ipv6.conf.eth0.force_forwarding=1")
    router.start()
    assert router.summary()["forwarding"] == ["ipv4", "ipv6"]
    for value, families in (0, ["ipv4"]), (1, ["ipv4", "ipv6"]):
        router.host.run("sysctl", f"net.ipv6.conf.eth0.force_forwarding={value}")
        wait_equal(lambda: router.summary()["forwarding"], families)
