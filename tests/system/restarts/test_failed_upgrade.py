"""A new program that fails, at whichever step, harms nothing: the old one carries on."""

import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

A, B = "192.0.2.0/24", "198.51.100.0/24"
SAVED_STATES = Path(__file__).parent / "states"


class Pair:
    def __init__(self, network: Network, hold_time: int = 9) -> None:
        self.kestrel = Upgradable(network, hold_time=hold_time, originate=[A])
        self.other = Kestrel(network, 64501)
        self.kestrel.add_neighbor(self.other, "peer", bfd=True)
        self.other.add_neighbor(self.kestrel, "peer", bfd=True)
        self.kestrel.start()
        self.other.start()
        wait_equal(self.other.routes, {A: (64500,)})
        wait_equal(lambda: self.other.neighbor(self.kestrel)["bfd"], "up")

    def assert_unharmed(self) -> None:
        self.kestrel.install_kestreld()
        self.kestrel.upgrade()
        self.kestrel.ctl("announce", B)
        wait_equal(lambda: set(self.other.routes()), {A, B})
        assert self.kestrel.summary()["prefixes_sent"] == 2
        self.other.assert_never_reset(self.kestrel)


def test_a_program_that_fails_its_rehearsal_is_refused(network: Network) -> None:
    pair = Pair(network)
    pair.kestrel.program.unlink()
    assert "No such file" in pair.kestrel.refusal()
    for text, mode, reason in [("garbage", 0o755, "Exec format error"),
                               ("#!/bin/sh\n", 0o644, "Permission denied"),
                               ("#!/bin/sh\n", 0o755, "it is no kestreld"),
                               ("#!/bin/sh\nexit 3", 0o755, "status 3"),
                               ("#!/bin/sh\necho no such option >&2; exit 1", 0o755, "such option"),
                               ("#!/bin/sh\nkill -SEGV $$", 0o755, "signal 11")]:
        pair.kestrel.install(text, mode)
        assert reason in pair.kestrel.refusal()
    pair.assert_unharmed()


def test_a_program_that_hangs_is_ended_and_routing_goes_on_meanwhile(network: Network) -> None:
    pair = Pair(network)
    note = pair.kestrel.host.folder / "pid"
    pair.kestrel.install(f"#!/bin/sh\necho $$ > {note}\nsleep 3600")
    client = pair.kestrel.begin_upgrade()
    wait_for(lambda: note.exists() and note.read_text(), "the rehearsal")
    hanging = int(note.read_text())
    assert "another upgrade is under way" in pair.kestrel.refusal()
    pair.other.ctl("announce", "10.9.0.0/16", "--lease", "3")
    wait_equal(lambda: pair.kestrel.summary()["changes"], 3)
    assert b"had not loaded the state" in client.makefile("rb").read()
    wait_for(lambda: not Path(f"/proc/{hanging}").exists(), "the rehearsal to be ended")
    pair.assert_unharmed()


def with_a_record(name: str) -> str:
    """A shell command that appends one to the state."""
    return f"printf '\\{len(name):o}{name}\\0\\0\\0\\0' >> /dev/stdin"


def test_an_unknown_record_is_refused_unless_it_is_optional(network: Network) -> None:
    kestrel = Upgradable(network)
    kestrel.start()
    kestrel.install_after(rehearsal=with_a_record("novelty"))
    assert 'does not know the state\'s record "novelty"' in kestrel.refusal()
    kestrel.install_after(rehearsal=with_a_record("novelty?"))
    kestrel.upgrade()


# Each runs in the process, after the freeze, and then becomes the real kestreld.
LATE_FAILURES = {
    "it crashed": "signal.pthread_sigmask(signal.SIG_BLOCK, [11]); os.kill(os.getpid(), 11)",
    "took too long": "time.sleep(1.5); "
                     "os.environ[NAME] = os.environ[NAME].rsplit(' ', 1)[0] + ' 1'",
}


@pytest.mark.parametrize("reason", LATE_FAILURES)
def test_the_old_program_returns_if_the_new_one_fails_to_take_over(network: Network,
                                                                   reason: str) -> None:
    kestrel = Upgradable(network, originate=[A])
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    kestrel.install(f"""#!/usr/bin/python3
import os, signal, sys, time
NAME = "KESTREL_HANDOFF"
if NAME in os.environ:
    {LATE_FAILURES[reason]}
os.execv({os.fspath(KESTRELD)!r}, sys.argv)""")
    for _ in range(2):
        assert reason in kestrel.refusal()
    kestrel.install_kestreld()
    kestrel.upgrade()
    kestrel.ctl("announce", B)
    peer.wait_route(B)
    assert [prefix for update in peer.session.updates for prefix in update.announced] == [A, B]
    kestrel.assert_never_reset(peer)


def test_bfd_runs_through_a_rollback(network: Network) -> None:
    pair = Pair(network)
    pair.kestrel.install_after('KESTREL_HANDOFF="${KESTREL_HANDOFF% *} 1"')
    for _ in range(3):
        assert "failed to take over" in pair.kestrel.refusal()
    pair.assert_unharmed()
    assert pair.kestrel.neighbor(pair.other)["bfd"] == "up"
    pair.other.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: "BFD: the neighbor went silent" in pair.kestrel.log(), "BFD to notice")


def test_a_state_that_cannot_be_written_thaws_the_sessions(network: Network) -> None:
    pair = Pair(network)
    pid = pair.kestrel.process.pid
    pair.kestrel.install_after(rehearsal=f"prlimit --pid {pid} --fsize=2000:")
    assert "writing the state" in pair.kestrel.refusal()
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    pair.assert_unharmed()


@pytest.mark.memory
def test_it_is_refused_without_memory_for_a_second_table(network: Network) -> None:
    kestrel = Upgradable(network, originate_file="own.txt")
    kestrel.host.write("own.txt", "".join(
        f"{20 + n // 65536}.{n // 256 % 256}.{n % 256}.0/24\n" for n in range(400_000)))
    kestrel.start()
    kestrel.wait_settled()
    kestrel.leave_memory(16 << 20)
    assert "MiB of free memory" in kestrel.refusal()


@pytest.mark.parametrize("step", ["rehearsal", "takeover"])
def test_a_cut_during_an_upgrade_keeps_its_deadline(network: Network, step: str) -> None:
    kestrel, far = Upgradable(network, hold_time=3), Kestrel(network, 64501, originate=[A])
    cable = Cable(1, kestrel.host, far.host)
    kestrel.add_neighbor(far, "provider", address=cable.far.ipv4, bfd=False)
    far.add_neighbor(kestrel, "customer", address=cable.near.ipv4, bfd=False)
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    far.start()
    start_with(kestrel, customer)
    customer.wait_route(A)
    mark = kestrel.host.folder / "cut"
    kestrel.install_after(**{step: f"""
        nft 'table inet cut {{ chain in {{ type filter hook input priority 0;
             iif {cable.near.name} drop; }}; }}'
        touch {mark}"""})
    kestrel.upgrade()
    customer.wait_withdrawn(A)
    assert time.time() < mark.stat().st_mtime + 3 + 5


def test_a_daemon_that_is_killed_in_a_rehearsal_leaves_nothing(network: Network) -> None:
    kestrel = Upgradable(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, provider)
    provider.announce(A)
    wait_equal(kestrel.routes, {A: (64501,)})
    note = kestrel.host.folder / "pid"
    kestrel.install(f"#!/bin/sh\necho $$ > {note}\nexec sleep 3600")
    kestrel.begin_upgrade()
    wait_for(lambda: note.exists() and note.read_text(), "the rehearsal")
    child = int(note.read_text())
    kestrel.kill()
    wait_for(provider.session.ended.is_set, "the session to end")
    wait_for(lambda: not Path(f"/proc/{child}/fd/0").exists(), "the state to go")
    kestrel.install_kestreld()
    kestrel.start()
    assert kestrel.routes() == {}


@pytest.mark.parametrize("state, routes", [("version-1", 209), ("version-1-in-a-wave", 55)])
def test_the_states_of_earlier_releases_load(state: str, routes: int) -> None:
    with (SAVED_STATES / state).open("rb") as file:
        said = subprocess.run([KESTRELD, "--rehearse"], stdin=file, capture_output=True, text=True)
    assert (said.stdout, said.stderr) == (f"the state is loaded, with {routes} routes\n", "")
