"""A member keeps its session if its entry loses its last address, or has an absurd AS number."""

from typing import Any

import pytest

from harness.member_list import Registry, export_of, member, written
from harness.network import Network


def check(network: Network, entry: object) -> None:
    registry = Registry(network.host(), {64511: ["20.0.0.0/24"], 64512: ["20.0.1.0/24"]})
    for second in member(64512, "192.0.2.12"), entry:
        result = registry.convert(export_of(registry, member(64511, "192.0.2.11"), second))
        assert result.returncode == 0, result.stderr[-300:]
        assert set(written(registry)) == {"192.0.2.11", "192.0.2.12"}


@pytest.mark.parametrize("field", ["ipv4", pytest.param("vlan_id", id="control")])
def test_entry_loses_a_field(network: Network, field: str) -> None:
    entry: Any = member(64512, "192.0.2.12")
    del entry["connection_list"][0]["vlan_list"][0][field]
    check(network, entry)


@pytest.mark.parametrize("digit, count", [("0", 5000), ("9", 5000), ("0", 4000)])
def test_macro_of_many_digits(network: Network, digit: str, count: int) -> None:
    check(network, member(64512, "192.0.2.12", as_macro=f"AS{digit * count}64512"))
