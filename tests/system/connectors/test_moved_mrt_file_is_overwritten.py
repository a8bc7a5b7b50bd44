"""Moving the MRT files to an archive loses no record, however often it is done."""

import os
import tempfile
import time
from pathlib import Path

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

PREFIXES = ["192.0.2.0/24", "198.51.100.0/24"]


@pytest.fixture(autouse=True)
def real_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    """Before Linux 6.6, a tmpfs takes no extended attributes."""
    monkeypatch.setattr(tempfile, "tempdir", "/tmp")


def make_folders(kestrel: Kestrel) -> tuple[Path, Path]:
    live, archive = kestrel.host.folder / "live", kestrel.host.folder / "archive"
    live.mkdir()
    archive.mkdir()
    return live, archive


def archived(network: Network, moves_between: bool) -> list[str]:
    kestrel = Kestrel(network)
    live, archive = make_folders(kestrel)
    kestrel.more_config = '[mrt]\nfolder = "live"\nrotate = 86400'
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    peer.announce(PREFIXES[0])
    wait_for(lambda: "kestrel_mrt_records_total 2\n" in kestrel.ctl("show", "metrics"), "a write")
    if moves_between:
        kestrel.host.run("mv", *live.iterdir(), archive)
    time.sleep(2)
    peer.announce(PREFIXES[1])
    wait_for(lambda: "kestrel_mrt_records_total 3\n" in kestrel.ctl("show", "metrics"), "a write")
    kestrel.host.run("mv", *live.iterdir(), archive)
    return announced_in(kestrel, archive)


def announced_in(kestrel: Kestrel, archive: Path) -> list[str]:
    return [line.split("|")[5] for file in sorted(archive.iterdir())
            for line in kestrel.host.run("bgpdump", "-qm", file).splitlines() if "|A|" in line]


def test_the_archive_has_every_record(network: Network) -> None:
    assert archived(network, moves_between=True) == PREFIXES


def test_the_archive_has_every_record_control(network: Network) -> None:
    assert archived(network, moves_between=False) == PREFIXES


def test_several_moves_in_a_second(network: Network) -> None:
    kestrel = Kestrel(network)
    live, archive = make_folders(kestrel)
    kestrel.more_config = '[mrt]\nfolder = "live"'
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    prefixes = [f"11.0.{index}.0/24" for index in range(8)]
    for count, prefix in enumerate(prefixes, 2):
        peer.announce(prefix)
        wait_for(lambda: f"mrt_records_total {count}\n" in kestrel.ctl("show", "metrics"),
                 "a write")
        kestrel.host.run("mv", *live.iterdir(), archive)
    assert announced_in(kestrel, archive) == prefixes


def test_a_move_and_a_restart_in_one_second(network: Network) -> None:
    kestrel = Kestrel(network)
    live = kestrel.host.folder / "live"
    live.mkdir()
    kestrel.more_config = '[mrt]\nfolder = "live"'
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    names = []
    time.sleep(1 - time.time() % 1)
    for _ in range(2):
        start_with(kestrel, peer)
        names.append(wait_for(lambda: list(live.iterdir()), "a file")[0].name)
        kestrel.kill()
        for file in live.iterdir():
            file.unlink()
    assert names[0] != names[1]


def test_a_restart_after_the_clock_was_set_back(network: Network) -> None:
    """The clock is not ours to set, so the folder's memory is moved an hour ahead instead."""
    kestrel = Kestrel(network)
    live, _ = make_folders(kestrel)
    kestrel.more_config = '[mrt]\nfolder = "live"'
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    os.setxattr(live, "user.kestrel.latest_mrt", b"%d 7" % (time.time() + 3600))
    for serial in 8, 9:
        start_with(kestrel, peer)
        [file] = wait_for(lambda: list(live.iterdir()), "a file")
        kestrel.kill()
        file.unlink()
        assert file.name.endswith(f"_{serial:06}.mrt")


def test_moves_between_quick_upgrades(network: Network) -> None:
    kestrel = Kestrel(network)
    live, archive = make_folders(kestrel)
    kestrel.more_config = '[mrt]\nfolder = "live"'
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    prefixes = [f"11.0.{index}.0/24" for index in range(6)]
    for prefix in prefixes:
        peer.announce(prefix)
        wait_for(lambda: prefix in kestrel.routes(), "the route")
        kestrel.ctl("upgrade")  # which writes out the log
        kestrel.host.run("mv", *live.iterdir(), archive)
    assert announced_in(kestrel, archive) == prefixes
