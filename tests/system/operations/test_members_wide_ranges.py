"""One member's route set cannot fill the host's memory, though bgpq4 lists a range's prefixes."""

import pytest

from harness.member_list import Registry, export_of, listed, member, written
from harness.network import Network

# It records bgpq4's limit in KiB, and protects the host if there is none.
WRAPPER = """ulimit -d >> {record}
exec prlimit --as=536870912 bgpq4 -p -h 127.0.0.1 "$@"
"""


def convert(network: Network, address: str, entries: list[str],
            *options: str) -> tuple[Registry, str]:
    registry = Registry(network.host(), {64501: ["13.0.0.0/8", "2a00:1::/32"],
                                         64502: ["2a00:2::/32"]})
    registry.route_sets["RS-MEMBER"] = entries
    export = export_of(registry, member(64501, address, as_macro="RS-MEMBER"),
                       member(64502, "fd00::12"))
    record = registry.host.write("limits", "")
    wrapper = registry.host.write("wrapper", WRAPPER.format(record=record))
    result = registry.convert(export, "--bgpq4", f"sh {wrapper}", *options)
    assert result.returncode == 0, result.stderr
    assert set(record.read_text().split()) == {str(200 << 10), str(1 << 20)}
    return registry, result.stderr


@pytest.mark.parametrize("options", [[], ["--more-specifics"]], ids=["plain", "more-specifics"])
@pytest.mark.parametrize("address, prefix, version, longest", [
    ("fd00::11", "2a00:3::/32", 6, 48), ("10.0.0.11", "14.0.0.0/8", 4, 24)])
def test_a_wide_range_ends_at_the_usual_length(network: Network, address: str, prefix: str,
                                               version: int, longest: int,
                                               options: list[str]) -> None:
    registry, warnings = convert(network, address, [prefix + "^+"], *options)
    assert f"AS64501 gets no IPv{version} prefixes beyond /{longest} from RS-MEMBER" in warnings
    entries = listed(registry, f"lists/AS64501-ipv{version}-prefixes.json")
    assert max(one.get("less-equal", 0) for one in entries if one["prefix"] == prefix) == longest


def test_a_narrow_range_stays_whole(network: Network) -> None:
    registry, warnings = convert(network, "10.0.0.11", ["14.0.0.0/20^+"])
    assert warnings == ""
    entries = listed(registry, "lists/AS64501-ipv4-prefixes.json")
    assert max(one.get("less-equal", 0) for one in entries) == 32


def test_a_range_that_is_still_too_wide_costs_only_its_member(network: Network) -> None:
    registry, warnings = convert(network, "fd00::11", ["::/0^+"])
    assert "AS64501 is left out for IPv6" in warnings
    assert set(written(registry)) == {"fd00::12"}
