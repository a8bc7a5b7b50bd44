"""An own prefix does not lock out the callers of a range of all addresses (bug 453)."""

import socket

import pytest

from harness.border import Border
from harness.kernel import kernel_routes
from harness.known_bugs import known_bug, symptom
from harness.network import Network

CALLER = {4: "203.0.113.9", 6: "2001:db9::9"}


def can_call(network: Network, callers: str, *host_changes: str) -> bool:
    version = 6 if ":" in callers else 4
    border = Border(network)
    kestrel, caller = border.kestrel, network.host()
    kestrel.settings["originate"] = ["203.0.113.0/24", "2001:db9::/32"]
    kestrel.neighbors.append({"range": callers, "asn": 64509, "relationship": "customer"})
    caller.ip(f"address add {CALLER[version]} dev lo")
    border.host.ip(f"route add default via {caller.address(version)}", *host_changes)
    border.start()
    kestrel.wait_settled()
    try:
        with caller.entered():
            socket.create_connection((border.host.address(version), 179), 5,
                                     (CALLER[version], 0)).close()
    except OSError:
        return False
    return True


@pytest.mark.parametrize("callers", ["0.0.0.0/0", "::/0"])
def test_range_of_all_addresses_stays_locked_out(network: Network, callers: str) -> None:
    assert can_call(network, callers)


@pytest.mark.parametrize("callers", ["192.0.0.0/3", "2000::/3"])
def test_range_of_all_addresses_stays_locked_out_control(network: Network, callers: str) -> None:
    assert can_call(network, callers)


BLOCK = "address add 198.51.100.1/24 dev lo"


@known_bug("the price of the fix for bug 451")
def test_beside_a_block_on_the_loopback(network: Network) -> None:
    gets_through = can_call(network, "192.0.0.0/3", BLOCK)
    with symptom():
        assert gets_through


def test_beside_that_block_if_the_host_has_a_rule_already(network: Network) -> None:
    assert can_call(network, "192.0.0.0/3", BLOCK, "rule add pref 40000 lookup main")


MANY = [f"route add 192.168.{index >> 8}.{index & 255} dev eth0" for index in range(4100)]


def test_beside_over_4096_routes_of_the_host(network: Network) -> None:
    assert can_call(network, "192.0.0.0/3", *MANY)


def test_beside_as_many_a_learned_route_takes_no_caller(network: Network) -> None:
    border, caller, address = Border(network), network.host(), "192.0.2.9"
    border.kestrel.neighbors.append({"range": "192.0.0.0/3", "asn": 64509, "relationship": "peer"})
    caller.ip(f"address add {address} dev lo")
    border.host.ip(f"route add 192.0.0.0/16 via {caller.ipv4}", *MANY)
    border.start()
    border.first.announce("192.0.2.0/24")
    border.customer.wait_route("192.0.2.0/24")
    for change in "route add 192.168.99.1 dev eth0", "route del 192.168.99.1":
        border.kestrel.wait_settled()
        with caller.entered():
            socket.create_connection((border.host.ipv4, 179), 5, (address, 0)).close()
        border.host.ip(change)


def test_a_learned_route_that_takes_no_caller_is_written_once(network: Network) -> None:
    border, learned = Border(network), "20.0.0.0/24"
    border.kestrel.settings["originate"] = ["203.0.113.0/24"]
    border.kestrel.neighbors.append({"range": "0.0.0.0/0", "asn": 64509, "relationship": "peer"})
    border.host.ip("route add default via 10.0.0.77")
    border.start()
    border.first.announce(learned)
    border.customer.wait_route(learned)
    border.kestrel.wait_settled()
    assert [route["dst"] for route in kernel_routes(border.host)].count(learned) == 1
