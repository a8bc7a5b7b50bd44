"""A member's lists are right or stay as they were, and kestreld takes whatever is written."""

import json
import stat
import subprocess
from pathlib import Path

import pytest

from harness.kestrel import Kestrel
from harness.member_list import KESTREL_MEMBERS, Registry, export_of, listed, member, written
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

GROUP = '[group.member]\nrelationship = "route-server-client"\npassive = true\n'
NORTH = member(64511, "192.0.2.11", as_macro="AS-NORTH")
SOUTH = member(64512, "192.0.2.12")


@pytest.fixture
def server(network: Network) -> Kestrel:
    kestrel = Kestrel(network, 64500, include="members/members.toml")
    kestrel.more_config = GROUP
    kestrel.write_config()
    return kestrel


@pytest.fixture
def registry(server: Kestrel) -> Registry:
    return Registry(server.host, {64511: ["11.0.0.0/24"], 64512: ["12.0.0.0/24"],
                                  64520: ["20.0.0.0/24"]}, {"AS-NORTH": [64520]})


def update(registry: Registry, *members: object, options: tuple[str | Path, ...] = (),
           status: int = 0) -> str:
    """Returns the warnings, once the daemon has accepted what is left."""
    result = registry.convert(export_of(registry, *members), *options)
    assert result.returncode == status, result.stderr
    registry.host.run(KESTRELD, "--config", registry.host.folder / "kestrel.toml", "--check")
    return result.stderr


def lists_of(registry: Registry, asn: int) -> tuple[list[str], list[int]]:
    prefixes = listed(registry, f"lists/AS{asn}-ipv4-prefixes.json")
    return ([entry["prefix"] for entry in prefixes],
            listed(registry, f"lists/AS{asn}-ipv4-origins.json"))


@pytest.mark.parametrize("mode", [0o600, 0o640])
def test_passwords_stay_as_private_as_the_overrides(registry: Registry, mode: int) -> None:
    update(registry, NORTH)
    overrides = registry.host.write("overrides.toml", '[AS64511]\npassword = "a secret"')
    overrides.chmod(mode)
    update(registry, NORTH, options=("--overrides", overrides))
    assert {path.name: stat.S_IMODE(path.stat().st_mode)
            for path in (registry.host.folder / "members").rglob("*")
            if path.is_file() and "a secret" in path.read_text()} == {"members.toml": mode}


@pytest.mark.parametrize("macro", ["AS-NORTH", "RIPE::AS-NORTH", "RS-NORTH", "AS-NORTH AS-SELF"])
def test_a_vanished_set_leaves_the_lists_as_they_were(registry: Registry, macro: str) -> None:
    registry.sets["AS-SELF"] = [64511]
    registry.route_sets["RS-NORTH"] = ["20.0.0.0/24"]
    north = member(64511, "192.0.2.11", as_macro=macro)
    assert update(registry, north, SOUTH) == ""
    before = lists_of(registry, 64511)
    assert before[0] == ["11.0.0.0/24", "20.0.0.0/24"]

    del registry.sets["AS-NORTH"], registry.route_sets["RS-NORTH"]
    registry.routes[64512] = ["12.1.0.0/24"]
    assert (f"AS64511 keeps its old lists for IPv4: bgpq4 finds nothing in {macro.split()[0]}\n"
            in update(registry, north, SOUTH))
    assert lists_of(registry, 64511) == before and lists_of(registry, 64512)[0] == ["12.1.0.0/24"]

    assert update(registry, member(64511, "192.0.2.11"), SOUTH) == ""  # the member agrees
    assert lists_of(registry, 64511) == (["11.0.0.0/24"], [64511])


def test_a_set_that_never_gave_anything_is_named_and_freezes_nothing(registry: Registry) -> None:
    name = "AS64511:AS64505:AS-OUT"  # legal, but bgpq4 1.9 never asks for it
    north = member(64511, "192.0.2.11", as_macro=f"AS-NORTH {name}")
    assert f"AS64511 goes without {name} for IPv4" in update(registry, north)
    registry.routes[64511] = ["11.1.0.0/24"]
    assert f"AS64511 goes without {name} for IPv4" in update(registry, north)
    assert lists_of(registry, 64511) == (["11.1.0.0/24", "20.0.0.0/24"], [64511, 64520])


@pytest.mark.parametrize("macro, prefixes, origins", [
    ("RIPE::RS-NORTH", ["21.0.0.0/24", "22.0.0.0/24"], []),
    ("AS64511:RS-ALL@RIPE", ["22.0.0.0/24"], []),
    ("RIPE::AS-NORTH RS-NORTH", ["20.0.0.0/24", "21.0.0.0/24", "22.0.0.0/24"], [64520]),
    ("RS-SIX", [], []),
    ("RIPE::AS64520", ["20.0.0.0/24"], [64520])])
def test_each_kind_of_name_is_expanded(registry: Registry, macro: str, prefixes: list[str],
                                       origins: list[int]) -> None:
    registry.route_sets = {"RS-NORTH": ["21.0.0.0/24", "AS64511:RS-ALL"],
                           "AS64511:RS-ALL": ["22.0.0.0/24"], "RS-SIX": ["2a00:11::/32"]}
    assert update(registry, member(64511, "192.0.2.11", as_macro=macro)) == ""
    assert lists_of(registry, 64511) == (["11.0.0.0/24", *prefixes], [64511, *origins])


def test_a_registrys_error_is_no_shorter_list(registry: Registry) -> None:
    update(registry, NORTH, SOUTH)
    registry.refused = {64520}
    assert "AS64511 keeps its old lists" in update(registry, NORTH, SOUTH)
    assert lists_of(registry, 64511)[0] == ["11.0.0.0/24", "20.0.0.0/24"]


def test_a_registry_that_gives_nothing_fails_the_run(registry: Registry) -> None:
    update(registry, NORTH, SOUTH)
    registry.failing = {64511, 64512}
    assert "the registry gave no member's prefixes" in update(registry, NORTH, SOUTH, status=1)
    assert len(written(registry)) == 2


def test_an_emptied_list_stops_no_reload(network: Network, server: Kestrel,
                                         registry: Registry) -> None:
    south = Speaker(network, 64512)
    members = member(64511, "10.0.0.99"), member(64512, south.address)
    update(registry, *members)
    server.start()
    south.connect(server)
    south.announce("12.1.0.0/24")
    wait_equal(lambda: server.neighbor(south)["received"], 1)
    assert server.routes() == {}

    registry.routes = {64512: ["12.1.0.0/24"]}
    assert ("AS64511 keeps its old lists for IPv4: its prefixes would go from 1 to none"
            in update(registry, *members))
    server.reload()
    wait_equal(server.routes, {"12.1.0.0/24": (64512,)})


@pytest.mark.parametrize("key, entry", [("allow_prefixes_file", "{}.0.0.0/24"),
                                        ("allow_origins_file", "645{}")])
def test_a_clients_emptied_file_costs_only_that_client(network: Network, key: str,
                                                       entry: str) -> None:
    server = Kestrel(network, 64500)
    north = [Speaker(network, 64511).attach(server, "route-server-client", **{key: "north"})
             for _ in range(2)]
    south = Speaker(network, 64512).attach(server, "route-server-client", **{key: "south"})
    server.host.write("north", entry.format(11))
    server.host.write("south", entry.format(13))
    start_with(server, *north, south)
    for speaker in *north, south:
        speaker.announce(f"{speaker.asn % 100}.0.0.0/24")
        wait_equal(lambda: server.neighbor(speaker)["received"], 1)

    server.host.write("north", "")
    server.host.write("south", entry.format(12))
    assert "1 gained, 0 lost" in server.ctl("plan")
    for _ in range(2):
        answer = server.ctl("reload")
        assert all(f"{each.address} keeps its old lists" in answer for each in north)
        wait_equal(server.routes, {"11.0.0.0/24": (64511,), "12.0.0.0/24": (64512,)})
        assert [server.neighbor(each)["accepted"] for each in north] == [1, 1]
    assert "keeps its old lists" in server.log()

    assert server.ctl("reload", "--force") == "Reloaded.\n"
    wait_equal(server.routes, {"12.0.0.0/24": (64512,)})


@pytest.mark.parametrize("odd, complaint", [
    (member(64500, "192.0.2.2"), "AS64500 is left out: it is the route server's own AS"),
    (member(64513, "192.0.2.50"), "AS64513 at 192.0.2.50 is left out: kestreld refuses it"),
    (member(64513, "fe80::13"), "AS64513 at fe80::13 is left out: kestreld refuses it"),
    (member(64513, "192.0.2.256"), "'192.0.2.256' is no IPv4 address"),
    (member(64501, "::ffff:192.0.2.12"), "'::ffff:192.0.2.12' is no IPv6 address"),
    ({"asnum": None}, "member_list[1] has no asnum")])
def test_an_odd_entry_costs_only_its_member(server: Kestrel, registry: Registry, odd: object,
                                            complaint: str) -> None:
    server.neighbors.append({"address": "192.0.2.50", "asn": 64550, "relationship": "peer"})
    server.write_config()
    assert complaint in update(registry, NORTH, odd, SOUTH)
    assert list(written(registry)) == ["192.0.2.11", "192.0.2.12"]


@pytest.mark.parametrize("faulty", [member(64511, "192.0.2.11", max_prefix="many"),
                                    NORTH | {"asnum": "n/a"}, {"asnum": None}])
def test_a_member_whose_entry_turns_faulty_keeps_its_sessions(registry: Registry,
                                                              faulty: object) -> None:
    update(registry, NORTH, SOUTH)
    before = written(registry)
    warnings = update(registry, faulty, SOUTH, member(64520, "192.0.2.20"))
    assert "AS64511 at 192.0.2.11 keeps its old settings" in warnings
    after = written(registry)
    assert after.pop("192.0.2.20") and after == before
    assert "AS64511 at 192.0.2.11 keeps its old settings" in update(registry, faulty, SOUTH)


@pytest.mark.parametrize("is_reassigned", [False, True])
@pytest.mark.parametrize("odd", [{"asnum": None, "connection_list": []},
                                 {"asnum": 0, "connection_list": []}, {"name": "an associate"},
                                 member(0, "192.0.2.99")])
def test_an_entry_without_an_as_keeps_no_leaver(registry: Registry, odd: object,
                                                is_reassigned: bool) -> None:
    update(registry, NORTH, SOUTH, odd)
    successors = [member(64520, "192.0.2.12")] * is_reassigned
    update(registry, NORTH, *successors, odd)
    assert [keys["asn"] for keys in written(registry).values()] == [64511, *[64520] * is_reassigned]


@pytest.mark.parametrize("include", ["members/members.toml", "members/*.toml"])
@pytest.mark.parametrize("line", ['pasword = "a secret"', "hold_time = 1", 'import = "unknown"'])
def test_a_mistake_in_the_overrides_changes_no_session(server: Kestrel, registry: Registry,
                                                       line: str, include: str) -> None:
    server.settings["include"] = include
    server.write_config()
    update(registry, NORTH, SOUTH)
    before = written(registry)
    overrides = registry.host.write("overrides.toml", f"[AS64512]\n{line}")
    complaint = update(registry, NORTH, SOUTH, options=("--overrides", overrides), status=1)
    assert "refuses the overrides of AS64512" in complaint and line.split()[0] in complaint
    assert "a secret" not in complaint and written(registry) == before


def test_a_group_that_does_not_fit_removes_no_session(server: Kestrel, registry: Registry) -> None:
    export = export_of(registry, NORTH, member(64511, "2001:db8:1::11"))
    assert registry.convert(export).returncode == 0
    server.more_config = GROUP + 'local_address = "192.0.2.1"'
    server.write_config()
    result = registry.convert(export)
    assert result.returncode == 1 and "now refuses AS64511 at 2001:db8:1::11" in result.stderr
    assert len(written(registry)) == 2


def test_the_main_file_may_be_elsewhere(server: Kestrel, registry: Registry) -> None:
    server.settings["include"] = str(registry.host.folder / "members" / "members.toml")
    (registry.host.folder / "far").mkdir()
    config = server.write_config().replace(registry.host.folder / "far" / "main.toml")
    export = export_of(registry, NORTH, member(64500, "192.0.2.2"))

    overrides = registry.host.write("overrides.toml", '[AS64511]\nimport = "in"\nblakhole = true')
    result = registry.convert(export, "--overrides", overrides)
    assert result.returncode == 1 and "blakhole" in result.stderr
    assert "--config" in registry.convert(export).stdout

    assert registry.convert(export, "--config", config).returncode == 0
    assert list(written(registry)) == ["192.0.2.11"]


def test_a_customers_prefix_in_a_route_set_passes(network: Network, server: Kestrel,
                                                  registry: Registry) -> None:
    north, south = Speaker(network, 64511), Speaker(network, 64512)
    registry.route_sets = {"RS-NORTH": ["20.0.0.0/24"], "RS-SOUTH": ["12.0.0.0/24"]}
    update(registry, member(64511, north.address, as_macro="RS-NORTH"),
           member(64512, south.address, as_macro="RS-SOUTH"))
    start_with(server, north, south)
    north.announce("20.0.0.0/24", "21.0.0.0/24", path=(64511, 64520))
    south.announce("12.0.0.0/24", path=(64512, 64520))
    wait_equal(lambda: [server.neighbor(each)["received"] for each in (north, south)], [2, 1])
    wait_equal(server.routes, {"20.0.0.0/24": (64511, 64520)})


@pytest.mark.parametrize("options", [(), ("--more-specifics",),
                                     ("--bgpq4", "bgpq4 -p -h 127.0.0.1 -m 24")])
def test_a_range_of_one_length_in_a_route_set_passes(network: Network, server: Kestrel,
                                                     registry: Registry,
                                                     options: tuple[str, ...]) -> None:
    north = Speaker(network, 64511)
    registry.route_sets = {"RS-NORTH": ["13.0.0.0/23^24", "RS-INNER", "2001:db8::/47^48"],
                           "RS-INNER": ["14.0.0.0/21^22", "15.0.0.0/24^24", "16.0.0.0/24^33"]}
    assert not update(registry, member(64511, north.address, as_macro="RS-NORTH"), options=options)
    start_with(server, north)
    passed = ["13.0.1.0/24", "14.0.4.0/22", "15.0.0.0/24"]
    north.announce(*passed, "13.0.0.0/23", "13.0.0.0/25", "14.0.0.0/21", "14.0.0.0/24")
    wait_equal(lambda: set(server.routes()),
               {*passed, *["14.0.0.0/24"] * ("--more-specifics" in options)})


def test_an_ipv6_range_of_one_length_is_listed(registry: Registry) -> None:
    registry.route_sets = {"RS-NORTH": ["2001:db8::/32^48"]}
    update(registry, member(64511, "2001:db8:ffff::11", as_macro="RS-NORTH"))
    assert listed(registry, "lists/AS64511-ipv6-prefixes.json") == [
        {"prefix": "2001:db8::/32", "exact": False, "greater-equal": 48, "less-equal": 48}]


def test_a_new_name_that_gives_nothing_freezes_nothing(registry: Registry) -> None:
    update(registry, NORTH, SOUTH)
    update(registry, member(64511, "192.0.2.11", as_macro="AS-MISTYPED"), SOUTH)
    assert lists_of(registry, 64511) == (["11.0.0.0/24"], [64511])


def test_lists_without_a_record_may_have_relied_on_any_set(registry: Registry) -> None:
    update(registry, NORTH, SOUTH)
    (registry.host.folder / "members/lists/AS64511-ipv4-sets.json").unlink()
    registry.sets = {}
    assert "AS64511 keeps its old lists" in update(registry, NORTH, SOUTH)


@pytest.mark.parametrize("field", ["vlan_list", "routeserver"])
def test_no_session_ends_for_lack_of_a_field(registry: Registry, field: str) -> None:
    update(registry, NORTH, SOUTH)
    lacking = json.loads(json.dumps(NORTH).replace(field, "other"))
    assert f"has no {field}" in update(registry, lacking, SOUTH)
    assert len(written(registry)) == 2
    assert "AS64511 at 192.0.2.11 is removed" in registry.convert(export_of(registry, SOUTH)).stdout


def test_an_export_may_have_no_ids_at_all(registry: Registry) -> None:
    members = json.loads(json.dumps([NORTH, SOUTH]).replace("_id", "_other"))
    assert update(registry, *members) == "" and len(written(registry)) == 2


def test_a_list_that_the_daemon_refuses_replaces_none(registry: Registry) -> None:
    update(registry, NORTH, SOUTH)
    odd = registry.host.write("odd", r"""bgpq4 -p -h 127.0.0.1 "$@" | sed 's,11.0.0.0,11.0.0.1,'""")
    warnings = update(registry, NORTH, SOUTH, options=("--bgpq4", f"sh {odd}"))
    assert "AS64511 keeps its old lists for IPv4: kestreld refuses" in warnings


def test_a_copy_does_not_stand_in_for_a_broken_main_file(server: Kestrel,
                                                         registry: Registry) -> None:
    main = server.write_config()
    registry.host.write("backup.toml", main.read_text())
    main.write_text(main.read_text() + 'description = "no closing quote')
    result = registry.convert(export_of(registry, NORTH))
    assert result.returncode == 1 and "kestrel.toml is no valid TOML" in result.stderr


def test_a_kept_password_stays_private_when_it_leaves_the_overrides(registry: Registry) -> None:
    overrides = registry.host.write("overrides.toml", '[AS64511]\npassword = "a secret"')
    overrides.chmod(0o600)
    update(registry, NORTH, SOUTH, options=("--overrides", overrides))
    overrides.write_text("")
    overrides.chmod(0o644)
    update(registry, NORTH | {"name": 7}, SOUTH, options=("--overrides", overrides))
    assert written(registry)["192.0.2.11"]["password"] == "a secret"
    assert (registry.host.folder / "members/members.toml").stat().st_mode & 0o077 == 0


def convert_after(registry: Registry, command: str) -> subprocess.CompletedProcess[str]:
    return registry.host.attempt(
        "sh", "-c", f'{command} && exec "$@"', "sh", KESTREL_MEMBERS,
        export_of(registry, NORTH, SOUTH), registry.host.folder / "members",
        "--bgpq4", "bgpq4 -p -h 127.0.0.1")


def test_the_service_can_read_what_is_written_under_any_umask(registry: Registry) -> None:
    assert convert_after(registry, "umask 077").returncode == 0
    folder = registry.host.folder / "members"
    assert {stat.S_IMODE(path.stat().st_mode) for path in (folder, *folder.rglob("*"))} == {
        0o644, 0o755}


def test_a_failed_write_is_named_and_leaves_all_as_it_was(registry: Registry) -> None:
    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in (registry.host.folder / "members").rglob("*")
                if path.is_file()}

    update(registry, NORTH, SOUTH)
    before = files()
    registry.routes[64511] = ["11.1.0.0/24"]
    result = convert_after(registry, "ulimit -f 0")
    assert result.returncode == 1 and "members/lists/AS6451" in result.stderr
    assert files() == before


def test_a_client_with_an_emptied_list_keeps_its_default_route_under_a_new_name(
        network: Network) -> None:
    server = Kestrel(network, 64500)
    client = Speaker(network, 64511).attach(server, "route-server-client", allow_prefixes_file="in")
    server.host.write("in", "0.0.0.0/0\n")
    start_with(server, client)
    client.announce("0.0.0.0/0")
    wait_equal(server.routes, {"0.0.0.0/0": (64511,)})
    server.host.write("in", "")
    server.neighbors[0]["name"] = "north"
    server.reload()
    server.ctl("wait", "settled")
    assert server.routes() == {"0.0.0.0/0": (64511,)}


def test_a_port_that_never_had_a_vlan_keeps_no_session(registry: Registry) -> None:
    north = json.loads(json.dumps(NORTH))
    north["connection_list"].append({"ixp_id": 1})
    update(registry, north, SOUTH)
    del north["connection_list"][0]
    assert update(registry, north, SOUTH) == "" and list(written(registry)) == ["192.0.2.12"]
