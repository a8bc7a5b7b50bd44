"""kestrel-members must leave members.toml alone while kestreld refuses the main file."""

from harness.kestrel import Kestrel
from harness.member_list import Registry, export_of, member
from harness.network import Network
from harness.paths import KESTRELD

GROUP = '[group.member]\nrelationship = "route-server-client"\n'


def update_during(network: Network, mistake: str) -> None:
    server = Kestrel(network, 64500, include="members/members.toml")
    server.more_config = GROUP
    main = server.write_config()
    registry = Registry(server.host, {64511: ["11.0.0.0/24"], 64500: ["12.0.0.0/24"]})
    # The exchange's own router is in the export, as usual. The tool leaves it out.
    export = export_of(registry, member(64511, "192.0.2.11"), member(64500, "192.0.2.2"))
    assert registry.convert(export).returncode == 0
    server.host.run(KESTRELD, "--config", main, "--check")

    server.more_config = GROUP + mistake  # the nightly run meets a half-finished edit
    server.write_config()
    assert server.host.attempt(KESTRELD, "--config", main, "--check").returncode == 1
    result = registry.convert(export)

    server.more_config = GROUP  # the edit is undone, so all should be as before
    server.write_config()
    check = server.host.attempt(KESTRELD, "--config", main, "--check")
    assert (result.returncode, check.returncode) == (1, 0), result.stdout + check.stderr


def test_members_broken_main_file(network: Network) -> None:
    update_during(network, 'description = "no closing quote\n')


def test_members_broken_main_file_control(network: Network) -> None:
    update_during(network, 'descriptoin = "valid TOML, which kestreld refuses"\n')
