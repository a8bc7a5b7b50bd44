"""Bug 864: a KEEPALIVE precedes each exec of an upgrade, so that each has a whole hold time."""

from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for


def start(network: Network) -> tuple[Upgradable, Speaker]:
    kestrel = Upgradable(network, hold_time=90)
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    return kestrel, peer


def pause(kestrel: Upgradable, name: str) -> str:
    """A shell command that waits for as long as the file that it makes is there."""
    mark = kestrel.host.folder / name
    return f"touch {mark}; while [ -e {mark} ]; do sleep 0.01; done"


def test_before_the_new_program_starts(network: Network) -> None:
    kestrel, peer = start(network)
    rehearsing, starting = (kestrel.host.folder / name for name in ("rehearsing", "starting"))
    kestrel.install_after(pause(kestrel, starting.name), pause(kestrel, rehearsing.name))
    client = kestrel.begin_upgrade()
    wait_equal(rehearsing.exists, True)
    earlier = peer.session.keepalives
    wait_for(lambda: peer.session.keepalives > earlier, "a KEEPALIVE, so that no other is due")
    before = peer.session.keepalives
    rehearsing.unlink()
    wait_equal(starting.exists, True)
    wait_for(lambda: peer.session.keepalives > before, "a KEEPALIVE from before the exec")
    starting.unlink()
    assert client.recv(4096)
    kestrel.assert_never_reset(peer)


def test_before_a_late_program_goes_back(network: Network) -> None:
    kestrel, peer = start(network)
    starting, returning = (kestrel.host.folder / name for name in ("starting", "returning"))
    old = kestrel.host.write("old", f'#!/bin/bash\n{pause(kestrel, returning.name)}\n'
                                    f'exec {KESTRELD} "$@"\n')
    old.chmod(0o755)
    # The deadline has passed, and the way back leads through a script.
    kestrel.install_after(f"""sleep 1; {pause(kestrel, starting.name)}
        exec {{old}}< {old}
        KESTREL_HANDOFF="${{KESTREL_HANDOFF%% *}} $old 1" """)
    client = kestrel.begin_upgrade()
    wait_equal(starting.exists, True)
    before = peer.session.keepalives
    starting.unlink()
    wait_equal(returning.exists, True)
    wait_for(lambda: peer.session.keepalives > before, "a KEEPALIVE between the two execs")
    returning.unlink()
    assert b"took too long" in client.recv(4096)
    kestrel.assert_never_reset(peer)
