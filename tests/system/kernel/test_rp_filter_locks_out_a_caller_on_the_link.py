"""Our routes lock out no caller on the link, whatever `rp_filter` is."""

import socket

import pytest

from harness import wire
from harness.border import Border
from harness.cable import Cable
from harness.kernel import kernel_prefixes, route_to
from harness.network import Host, Network
from harness.waiting import wait_equal

OURS, CALLER = "192.168.1.1", "192.168.1.2"


def take_the_callers_address(network: Network, rp_filter: int,
                             discards: bool) -> tuple[Border, Host]:
    border = Border(network)
    kestrel, caller = border.kestrel, network.host()
    cable = Cable(1, border.host, caller)
    border.host.run("sysctl", f"net.ipv4.conf.all.rp_filter={rp_filter}",
                    f"net.ipv4.conf.{cable.near.name}.rp_filter={rp_filter}")
    allowed = border.host.write("allowed", "192.168.1.0/24 le 32\n")
    kestrel.neighbors[2] |= {"blackhole": True, "allow_prefixes_file": str(allowed)}
    kestrel.neighbors.append({"range": "192.168.1.0/24", "asn": 64509, "relationship": "customer"})
    border.start()
    border.customer.announce(f"{cable.far.ipv4}/32",
                             more={wire.COMMUNITIES: wire.u16(65535, 666)} if discards else None)
    wait_equal(lambda: kestrel.summary()["kernel_routes"], 1)
    kestrel.wait_settled()
    return border, caller


def can_call(network: Network, rp_filter: int, discards: bool) -> bool:
    _, caller = take_the_callers_address(network, rp_filter, discards)
    try:
        with caller.entered():
            socket.create_connection((OURS, 179), 5).close()
    except OSError:
        print(caller.run("ip", "-4", "neighbor"))
        return False
    return True


@pytest.mark.parametrize("rp_filter, discards", [(2, True), (1, False)])
def test_rp_filter_locks_out_a_caller(network: Network, rp_filter: int, discards: bool) -> None:
    assert can_call(network, rp_filter, discards)


@pytest.mark.parametrize("discards", [True, False])
def test_rp_filter_locks_out_a_caller_control(network: Network, discards: bool) -> None:
    assert can_call(network, 0, discards)


def test_the_rule_for_arp_moves_no_other_route_and_goes_with_its_cause(network: Network) -> None:
    border, _ = take_the_callers_address(network, 2, discards=True)
    service = "192.168.1.200"
    border.customer.announce(f"{service}/32")
    wait_equal(lambda: route_to(border.host, service, "from", OURS).get("gateway"),
               border.customer.address)
    assert route_to(border.host, CALLER) == {}
    border.customer.withdraw(f"{CALLER}/32")
    wait_equal(lambda: "from 192" in border.host.run("ip", "rule"), False)
    assert CALLER not in kernel_prefixes(border.host)
