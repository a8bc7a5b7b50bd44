"""A field that was always absent, and never cost a session, must not freeze its member."""

from typing import Any

import pytest

from harness.kestrel import Kestrel
from harness.member_list import Registry, export_of, listed, member, written
from harness.network import Network

GROUP = '[group.member]\nrelationship = "route-server-client"\npassive = true\n'
SOUTH = member(64512, "192.0.2.12")


def north(address: str, uses_server: bool, gap: str) -> dict[str, Any]:
    entry: dict[str, Any] = member(64511, address, routeserver=uses_server)
    if gap == "IPv6 without routeserver":
        entry["connection_list"][0]["vlan_list"][0]["ipv6"] = {"address": "2001:db8::11"}
    elif gap == "port without vlan_list":
        entry["connection_list"].append({"ixp_id": 1, "state": "active"})
    return entry


def change_north(network: Network, gap: str, change: str) -> None:
    server = Kestrel(network, 64500, include="members/members.toml")
    server.more_config = GROUP
    server.write_config()
    registry = Registry(server.host, {64511: ["11.0.0.0/24", "11.0.1.0/24"],
                                      64512: ["12.0.0.0/24"]})
    first = registry.convert(export_of(registry, north("192.0.2.11", True, gap), SOUTH))
    assert (first.returncode, first.stderr) == (0, "")
    assert set(written(registry)) == {"192.0.2.11", "192.0.2.12"}

    registry.routes[64511] = ["11.0.0.0/24"]
    moves = change == "new address"
    entry = north("192.0.2.21", True, gap) if moves else north("192.0.2.11", False, gap)
    for _ in range(2):
        result = registry.convert(export_of(registry, entry, SOUTH))
        assert result.returncode == 0
    assert set(written(registry)) == {"192.0.2.12", *["192.0.2.21"] * moves}, result.stderr
    assert not moves or len(listed(registry, "lists/AS64511-ipv4-prefixes.json")) == 1


@pytest.mark.parametrize("change", ["new address", "routeserver false"])
@pytest.mark.parametrize("gap", ["IPv6 without routeserver", "port without vlan_list"])
def test_members_gap_freezes_member(network: Network, gap: str, change: str) -> None:
    change_north(network, gap, change)


@pytest.mark.parametrize("change", ["new address", "routeserver false"])
def test_members_gap_freezes_member_control(network: Network, change: str) -> None:
    change_north(network, "none", change)


def test_a_member_can_move_in_the_first_run_that_records_gaps(network: Network) -> None:
    registry = Registry(network.host(), {64511: ["11.0.0.0/24"], 64512: ["12.0.0.0/24"]})
    for address in ("192.0.2.11", "192.0.2.21"):
        registry.convert(export_of(registry, north(address, True, "port without vlan_list"), SOUTH))
        assert set(written(registry)) == {address, "192.0.2.12"}
        (registry.host.folder / "members" / "gaps.json").unlink()  # 0.3.0 wrote none
