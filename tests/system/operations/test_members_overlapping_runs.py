"""A run of kestrel-members that meets another one changes nothing."""

from harness.member_list import KESTREL_MEMBERS, Registry, export_of, member, written
from harness.network import Network
from harness.waiting import wait_for


def test_a_second_run_is_refused_while_the_first_waits_for_the_registry(network: Network) -> None:
    registry = Registry(network.host(), {64511: ["11.0.0.0/24"], 64512: ["12.0.0.0/24"]})
    folder = registry.host.folder
    script = registry.host.write("slow", f"touch {folder}/asked\n"
                                 f"until [ -e {folder}/go ]; do sleep 0.05; done\n"
                                 'exec bgpq4 -p -h 127.0.0.1 "$@"\n')
    first = registry.host.start([KESTREL_MEMBERS, export_of(registry, member(64511, "192.0.2.11")),
                                 folder / "members", "--bgpq4", f"sh {script}"])
    wait_for((folder / "asked").exists, "the first query")

    second = registry.convert(export_of(registry, member(64512, "192.0.2.12")))
    (folder / "go").touch()

    assert first.wait() == 0 and set(written(registry)) == {"192.0.2.11"}
    assert second.returncode == 1 and "another kestrel-members is writing" in second.stderr
