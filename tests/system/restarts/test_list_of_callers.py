"""The list of a range's callers is only a hint, so no state of its file may harm the daemon."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"
GRACEFUL_RESTART = 64


def with_a_range(network: Network) -> tuple[Kestrel, Speaker, Path]:
    kestrel = Kestrel(network, graceful_restart=True)
    caller = Speaker(network, 64501)
    caller.capabilities += wire.capability(GRACEFUL_RESTART, wire.u16(120))
    kestrel.neighbors.append({"range": "10.0.0.0/24", "asn": 64501, "relationship": "customer"})
    return kestrel, caller, kestrel.socket.with_suffix(".callers")


def serve(kestrel: Kestrel, caller: Speaker) -> None:
    start_with(kestrel, caller)
    caller.announce(PREFIX)
    wait_equal(kestrel.routes, {PREFIX: (64501,)})


def wait_listed(file: Path, caller: Speaker) -> None:
    line = f"{caller.address}\n".encode()
    wait_for(lambda: file.is_file() and file.stat().st_size == len(line)
             and file.read_bytes() == line, "the caller alone to be listed")


def make_huge(file: Path) -> None:
    file.touch()
    os.truncate(file, 64 << 20)


@pytest.mark.parametrize("spoil", [make_huge, os.mkfifo], ids=["huge", "pipe"])
def test_what_cannot_be_a_list_is_named_and_replaced(network: Network,
                                                     spoil: Callable[[Path], None]) -> None:
    kestrel, caller, file = with_a_range(network)
    spoil(file)
    serve(kestrel, caller)
    assert f"cannot read {file}" in kestrel.log()
    wait_listed(file, caller)


def test_only_addresses_in_a_range_are_called(network: Network) -> None:
    kestrel, caller, file = with_a_range(network)
    file.write_bytes(b"\xff\0junk\n10.0.1.2\n\n" + f"{caller.address}\n".encode() * 2 + b"10.0.")
    listener = caller.listen()
    kestrel.start()
    listener.accept()[0].close()
    assert [one["address"] for one in kestrel.query("show", "neighbors")] == [caller.address]
    wait_listed(file, caller)


def test_a_leftover_draft_is_not_written_through(network: Network) -> None:
    kestrel, caller, file = with_a_range(network)
    other = kestrel.host.write("other", "precious")
    Path(f"{file}.new").symlink_to(other)
    serve(kestrel, caller)
    wait_listed(file, caller)
    assert other.read_text() == "precious"


def test_a_failed_write_is_named_and_repeated(network: Network) -> None:
    kestrel, caller, file = with_a_range(network)
    file.mkdir()
    serve(kestrel, caller)
    wait_for(lambda: f"cannot write {file}: Is a directory" in kestrel.log(), "the complaint")
    file.rmdir()
    wait_listed(file, caller)
    kestrel.assert_never_reset(caller)
