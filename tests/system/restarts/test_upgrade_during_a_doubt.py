"""A doubt about a neighbor's life is handed over in the records that earlier programs know."""

import time
from collections.abc import Iterator

from harness.firewall import dropping
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

KNOWN = {b"verdict at", b"first arrival", b"last arrival", b"looked at", b"answered at",
         b"bytes at start", b"bytes", b"segments", b"delivered", b"short segments", b"cut",
         b"BFD has stopped"}


def records(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    while data:
        start = 1 + data[0] + 4
        end = start + int.from_bytes(data[start - 4:start], "big")
        yield data[1:start - 4], data[start:end]
        data = data[end:]


def test_a_doubt_keeps_its_records_and_adds_only_optional_ones(network: Network) -> None:
    kestrel = Upgradable(network, hold_time=90)
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    start_with(kestrel, peer)
    peer.session.ended.set()  # it sends no more keepalives, which would end the doubt
    time.sleep(0.6)  # for one that is under way
    copy = kestrel.host.folder / "state"
    kestrel.install_after(rehearsal=f"cat /dev/stdin > {copy}")
    with dropping(kestrel.host, f"ip saddr {peer.address}"):
        kestrel.ctl("announce", "192.0.2.0/24")
        wait_equal(lambda: bool(kestrel.neighbor(peer)["suspect"]), True)
    wait_equal(lambda: bool(kestrel.neighbor(peer)["suspect"]), False)
    kestrel.upgrade()

    state = copy.read_bytes()
    _, doubt = next(records(state[state.index(b"\x05doubt"):]))
    assert {name for name, _ in records(doubt) if not name.endswith(b"?")} == KNOWN
