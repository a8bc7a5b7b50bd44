"""Our routes lock out no caller of a range, however many routes the host has (bug 660)."""

import socket

import pytest

from harness.border import Border
from harness.kernel import gateway_to
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.waiting import wait_equal

CALLER, RANGE = "20.1.0.9", "20.0.0.0/8"
SIZES = [pytest.param(50_001, id="trigger", marks=known_bug("bug 660, beyond 50,000 routes")),
         pytest.param(4_100, id="control")]


def host_routes(count: int) -> list[str]:
    return [f"route add 20.2.{index >> 8}.{index & 255} dev eth0" for index in range(count)]


def check_call(border: Border, network: Network, *host_changes: str) -> None:
    caller = network.host()
    caller.ip(f"address add {CALLER} dev lo")
    border.host.ip(*(change.format(caller.ipv4) for change in host_changes))
    border.kestrel.wait_settled()
    with caller.entered(), socket.socket() as call:
        call.bind((CALLER, 0))
        call.settimeout(10)
        error = call.connect_ex((border.host.ipv4, 179))
    with symptom():
        assert error == 0


def border_with(network: Network, count: int) -> Border:
    border = Border(network)
    border.kestrel.neighbors.append({"range": RANGE, "asn": 64509, "relationship": "peer"})
    border.host.ip(*host_routes(count))
    return border


@pytest.mark.parametrize("count", SIZES)
def test_the_host_gains_a_route_around_a_learned_one(network: Network, count: int) -> None:
    border = border_with(network, count)
    border.start()
    border.first.announce("20.1.0.0/24")
    wait_equal(lambda: gateway_to(border.host, CALLER), border.first.address)
    check_call(border, network, "route add 20.1.0.0/16 via {}")


@pytest.mark.parametrize("count", SIZES)
def test_the_hosts_routes_lie_in_an_own_prefix(network: Network, count: int) -> None:
    border = border_with(network, count)
    border.kestrel.settings["originate"] = ["20.0.0.0/12"]
    border.start()
    check_call(border, network, "route add default via {}")
