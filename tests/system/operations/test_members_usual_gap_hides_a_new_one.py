"""A member keeps its sessions when a list goes missing, also if another one always was."""

from typing import Any

import pytest

from harness.kestrel import Kestrel
from harness.member_list import Registry, export_of, member, written
from harness.network import Network

GROUP = '[group.member]\nrelationship = "route-server-client"\npassive = true\n'
SOUTH = member(64512, "192.0.2.12")


def lose_a_list(network: Network, has_spare_port: bool, lost: str) -> None:
    server = Kestrel(network, 64500, include="members/members.toml")
    server.more_config = GROUP
    server.write_config()
    registry = Registry(server.host, {64511: ["11.0.0.0/24"], 64512: ["12.0.0.0/24"]})
    north: dict[str, Any] = member(64511, "192.0.2.11")
    if has_spare_port:
        north["connection_list"].append({"ixp_id": 1, "state": "active"})
    first = registry.convert(export_of(registry, north, SOUTH))
    assert (first.returncode, first.stderr) == (0, "")

    if lost == "connection_list":
        del north["connection_list"]
    else:
        north["connection_list"] = [{"ixp_id": 1, "state": "active"}]
    result = registry.convert(export_of(registry, north, SOUTH))
    assert set(written(registry)) == {"192.0.2.11", "192.0.2.12"}, result
    assert "AS64511" in result.stderr


def test_members_usual_gap_hides_a_new_one(network: Network) -> None:
    lose_a_list(network, True, "connection_list")


@pytest.mark.parametrize("lost", ["connection_list", "vlan_list"])
def test_members_usual_gap_hides_a_new_one_control(network: Network, lost: str) -> None:
    lose_a_list(network, False, lost)


def sessions_after(network: Network, before: list[str], after: list[str],
                   record: str = "") -> set[str]:
    """Each list has the addresses of a member's connections, and "" for one without vlan_list."""
    registry = Registry(network.host(), {64511: ["11.0.0.0/24"], 64512: ["12.0.0.0/24"]})
    for addresses in (before, after):
        north: dict[str, Any] = member(64511, *addresses)
        for address, connection in zip(addresses, north["connection_list"]):
            if not address:
                del connection["vlan_list"]
        assert registry.convert(export_of(registry, north, SOUTH)).returncode == 0
        if record:
            registry.host.write("members/gaps.json", record)
    return set(written(registry)) - {"192.0.2.12"}


def test_a_gap_that_closes_hides_none_that_opens(network: Network) -> None:
    assert sessions_after(network, ["192.0.2.11", ""], ["", "192.0.2.21"]) == {"192.0.2.11"}


@pytest.mark.parametrize("record", ["", '{"AS64511": ["vlan_list"]}'], ids=["new", "released"])
def test_a_usual_gap_moves_up_when_a_port_is_given_up(network: Network, record: str) -> None:
    kept = "192.0.2.21"
    assert sessions_after(network, ["192.0.2.11", kept, ""], [kept, ""], record) == {kept}
