"""No packet circles while a customer is silent at two peers that share an upstream."""

import time

import pytest

from harness.firewall import dropping
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.packets import forward_packets
from harness.probe import expired_packets, source
from harness.speaker import Speaker
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
TARGET = "192.0.2.1"
LATER = 0.2  # each session is probed on a beat of its own


def circling_packets(network: Network, silent_links: int, later: float = LATER) -> int:
    """The upstream prefers `one`, whose link falls silent first."""
    routers = one, other, upstream = [Kestrel(network, asn) for asn in (64510, 64511, 64512)]
    one.add_neighbor(other, "peer")
    other.add_neighbor(one, "peer")
    customer = Speaker(network, 64501)
    for router in one, other:
        router.add_neighbor(upstream, "provider")
        upstream.add_neighbor(router, "customer")
        customer.attach(router, "customer")
    for router in routers:
        router.more_config = "[fib]"
        forward_packets(router.host)
        router.start()
    for router in one, other:
        customer.connect(router)
        customer.announce(PREFIX)
        time.sleep(later)
    for router in routers:
        wait_equal(lambda: len(router.query("show", "route", PREFIX)), 2 + (router is other))
    wait_equal(lambda: gateway_to(upstream.host, TARGET), one.address)
    time.sleep(3)
    sender = source(network.host(), upstream.address, 4)

    def send_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            sender.sendto(b"", (TARGET, 9))
            time.sleep(0.005)

    with dropping(customer.host, f"ip saddr {one.address}"):
        send_for(later)
        with dropping(customer.host, "" if silent_links == 2 else f"ip saddr {one.address}"):
            send_for(2.7)

    assert [router.neighbor(customer)["suspicions"] for router in (one, other)] == [
        1, silent_links - 1]
    return expired_packets(router.host for router in routers)


@pytest.mark.alone  # other work can delay a router enough for bug 621
def test_both_links_are_silent_on_a_quiet_host(network: Network) -> None:
    assert circling_packets(network, silent_links=2) == 0


@known_race("bug 621, on a busy host")
def test_both_links_are_silent(network: Network) -> None:
    circled = circling_packets(network, silent_links=2)
    with symptom():
        assert circled == 0


@known_race("bug 621")
def test_the_second_link_is_suspect_before_the_first_withdrawal(network: Network) -> None:
    circled = circling_packets(network, silent_links=2, later=0.03)
    with symptom():
        assert circled == 0


def test_circle_of_three_control(network: Network) -> None:
    assert circling_packets(network, silent_links=1) == 0
