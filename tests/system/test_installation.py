"""What `cmake --install` lays out works away from the checkout."""

import gzip
import socket
from pathlib import Path

import pytest

from harness.kestrel import Kestrel
from harness.markdown import dead_links_in
from harness.network import Network
from harness.paths import BUILD, KESTRELCTL, KESTRELD, REPOSITORY, SANITIZED
from harness.speaker import Speaker
from harness.waiting import PATIENCE, wait_for


def test_an_installation_runs_an_exchange_and_has_its_manual(network: Network) -> None:
    host, prefix = network.host(), network.folder / "prefix"
    # Naming the one component leaves the manifest of a real installation alone.
    host.run("cmake", "--install", BUILD, "--prefix", prefix, "--component", "Unspecified")

    host.run("env", "--chdir", prefix, "bin/kestrel-lab", "run", "--hold", "3",
             "share/kestrel/scenarios/demo")

    for page, word in {"man8/kestreld.8": "--clean-kernel", "man1/kestrelctl.1": "show advertised",
                       "man1/kestrel-lab.1": "--bfd", "man5/kestrel.toml.5": "hold_time",
                       "man1/kestrel-members.1": "--vlan", "man8/kestrel-lg.8": "--listen"}.items():
        text = gzip.decompress((prefix / "share" / "man" / f"{page}.gz").read_bytes()).decode()
        assert word in text.replace("\\-", "-")
    assert (prefix / "share" / "kestrel" / "wireshark" / "catalogs.lua").is_file()
    manual = prefix / "share" / "doc" / "kestrel"
    assert (manual / "README.md").is_file()
    assert [link for page in manual.rglob("*.md") for link in dead_links_in(page)] == []
    for example in (manual / "examples").glob("*.toml"):
        host.run(prefix / "bin" / "kestreld", "--config", example, "--check")


@pytest.mark.parametrize("abstract", [False, True], ids=["file", "abstract"])
def test_the_service_manager_hears_ready_once_the_daemon_answers(network: Network,
                                                                 abstract: bool) -> None:
    kestrel = Kestrel(network)
    name = "@manager" if abstract else str(network.folder / "manager")
    with kestrel.host.entered():
        manager = network.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    manager.bind(name.replace("@", "\0"))
    manager.settimeout(PATIENCE)

    kestrel.launch(environment={"NOTIFY_SOCKET": name})

    assert manager.recv(100) == b"READY=1"
    assert kestrel.answers()
    kestrel.stop()
    assert manager.recv(100) == b"STOPPING=1"


@pytest.mark.parametrize("names", ["kestrel", "kestrel routing", "routing kestrel"])
def test_the_service_reloads_through_the_usual_socket_whatever_control_is(network: Network,
                                                                          names: str) -> None:
    kestrel = Kestrel(network)
    folders = [kestrel.host.folder / name for name in names.split()]
    for folder in folders:
        folder.mkdir()
    kestrel.launch(environment={"RUNTIME_DIRECTORY": ":".join(map(str, folders))})
    wait_for(kestrel.answers, "kestreld to answer")
    kestrel.socket = kestrel.host.folder / "kestrel" / "kestrel.sock"
    assert kestrel.ctl("reload") == "Reloaded.\n"


@pytest.mark.skipif(SANITIZED, reason="the sanitizers need shared libraries")
def test_the_daemon_loads_no_shared_cpp_library(network: Network) -> None:
    libraries = network.host().run("ldd", KESTRELD)
    assert "libc.so" in libraries and "libstdc++" not in libraries
    assert "libnettle.so" in libraries  # linked in, it would put the package under the LGPL's terms


def test_completion_offers_commands_options_and_neighbors(network: Network) -> None:
    kestrel = Kestrel(network)
    Speaker(network, 64501).attach(kestrel, "peer", name="north")
    kestrel.start()

    def offers(*words: str | Path) -> list[str]:
        script = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _kestrel "$1" "${!#}"; '
                  'echo "${COMPREPLY[@]}"')
        return kestrel.host.run("bash", "-c", script, REPOSITORY / "packaging" / "completion.bash",
                                *words).split()

    assert offers(KESTRELD, "--che") == ["--check"]
    assert offers(KESTRELCTL, "sh") == ["show"]
    assert offers(KESTRELCTL, "--json", "show", "neighbor") == ["neighbors", "neighbor"]
    assert offers(KESTRELCTL, "--socket", kestrel.socket, "show", "received", "") == ["north"]
    assert offers(KESTRELCTL, "--socket", kestrel.socket, "plan", "--lose", "") == ["north"]
    assert offers(KESTRELCTL, "doc") == ["doctor"]
