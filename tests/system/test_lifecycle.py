"""Starting, reloading, stopping and restarting the daemon."""

import signal
from pathlib import Path

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

A, B, C = "192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24"


def test_a_reload_sends_only_the_differences_and_touches_only_changed_neighbors(
        network: Network) -> None:
    kestrel = Kestrel(network, originate=[A, B])
    kept, removed, changed = (Speaker(network, asn).attach(kestrel, "customer")
                              for asn in (64501, 64502, 64503))
    start_with(kestrel, kept, removed, changed)
    wait_equal(lambda: set(kept.routes()), {A, B})

    kestrel.settings |= {"originate": [B, C], "hold_time": 9}
    kestrel.neighbors[2]["relationship"] = "peer"
    del kestrel.neighbors[1]
    added = Speaker(network, 64504).attach(kestrel, "customer")
    kestrel.reload()

    assert (removed.wait_notification(), changed.wait_notification()) == ((6, 3), (6, 6))
    for speaker in (added, changed):
        speaker.connect(kestrel)
    for speaker in (kept, added, changed):
        wait_equal(lambda: set(speaker.routes()), {B, C})
    assert sum(B in update.announced for update in kept.session.updates) == 1
    kestrel.assert_never_reset(kept)


def test_sighup_reads_the_named_files_again(network: Network) -> None:
    kestrel = Kestrel(network, originate_file="prefixes.txt")
    kestrel.host.write("prefixes.txt", f"{A}\n")
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, speaker)
    speaker.wait_route(A)

    kestrel.host.write("prefixes.txt", f"{B} 100:7 1:2:3\n")
    kestrel.process.send_signal(signal.SIGHUP)

    wait_equal(speaker.routes, {B: (64500,)})
    route = speaker.wait_route(B)
    assert route.value(wire.COMMUNITIES) == wire.u16(100, 7)
    assert route.value(wire.LARGE_COMMUNITIES) == wire.u32(1, 2, 3)


def write_slow_file(kestrel: Kestrel) -> None:
    kestrel.settings["originate_file"] = "prefixes.txt"
    kestrel.host.write("prefixes.txt", f"{A}\n" + "#\n" * 20_000_000)


def hang_up_in_mid_read(kestrel: Kestrel) -> None:
    def bytes_read() -> int:
        return int(Path(f"/proc/{kestrel.process.pid}/io").read_text().split()[1])
    wait_for(lambda: bytes_read() > 1_000_000, "kestreld to start reading the slow file")
    kestrel.host.write("prefixes.txt", B)
    kestrel.process.send_signal(signal.SIGHUP)


def test_a_sighup_during_start_up_is_not_lost(network: Network) -> None:
    kestrel = Kestrel(network)
    write_slow_file(kestrel)
    kestrel.launch()
    hang_up_in_mid_read(kestrel)
    wait_for(kestrel.answers, "kestreld to answer")
    wait_equal(kestrel.routes, {B: ()})


def test_a_sighup_during_a_reload_is_not_lost(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    write_slow_file(kestrel)
    kestrel.write_config()
    kestrel.process.send_signal(signal.SIGHUP)
    hang_up_in_mid_read(kestrel)
    wait_equal(kestrel.routes, {B: ()})


def test_a_clean_stop_tells_the_neighbors_and_leaves_no_file(network: Network) -> None:
    kestrel = Kestrel(network, originate=[A])
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, speaker)
    kestrel.stop()
    assert speaker.wait_notification() == (6, 2)
    assert {file.name for file in kestrel.host.folder.iterdir()} == {"kestrel.toml", "log"}
    assert kestrel.attempt("show", "summary").returncode != 0


def test_after_a_crash_it_starts_again_with_nothing_from_before(network: Network) -> None:
    kestrel = Kestrel(network, originate=[A])
    sender, listener = (Speaker(network, asn).attach(kestrel, "customer") for asn in (64501, 64502))
    start_with(kestrel, sender, listener)
    sender.announce(B)
    listener.wait_route(B)

    kestrel.kill()
    start_with(kestrel, sender, listener)

    sender.announce(C)
    wait_equal(lambda: set(listener.routes()), {A, C})
    assert not any(B in update.announced for update in listener.session.updates)
