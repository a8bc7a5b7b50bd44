"""Path numbers end with their session, though a graceful restart keeps its routes (bug 1011).

A provider announces a backup under path number 7, restarts, and connects again. Before it has sent
its table, the best route is lost. In the control it does not restart, and is rightly asked about 7.
"""

import pytest
from harness import catalogs, wire
from harness.graceful import GracefulSpeaker
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Session, Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIX, NUMBER = "1.0.1.0/24", 7
LISTED = b"\1" + wire.u16(1) + bytes(8) + wire.nlri([PREFIX])
SIZES = {catalogs.NAME: 40, catalogs.WANT: 5, catalogs.HAVE: 5, catalogs.REFUSE: 5,
         catalogs.BLAME: 8}


@pytest.mark.parametrize("restarts", [False, True], ids=["control", "restart"])
def test_asks_only_about_this_sessions_paths(network: Network, monkeypatch: pytest.MonkeyPatch,
                                             restarts: bool) -> None:
    heard: list[tuple[int, int]] = []  # the kind and number of each record
    record = Session._record

    def listen(session: Session, kind: int, body: bytes) -> None:
        record(session, kind, body)
        while kind == catalogs.MESSAGE_TYPE and body:
            heard.append((body[0], wire.number(body[1:3])))
            body = body[SIZES.get(body[0], 3):]
    monkeypatch.setattr(Session, "_record", listen)

    kestrel = Kestrel(network)
    best = Speaker(network, 64501).attach(kestrel, "provider")
    backup = GracefulSpeaker(network, 64502, kestrel, "provider", graceful_restart=True)
    backup.capabilities += wire.capability(wire.EXTENDED_MESSAGE) + catalogs.CAPABILITY
    customer = Speaker(network, 64503).attach(kestrel, "customer")
    start_with(kestrel, best, backup, customer)
    best.announce(PREFIX)
    backup.send(catalogs.message(catalogs.name(1, LISTED)))
    wait_for(lambda: (catalogs.WANT, 1) in heard, "WANT")
    backup.send(catalogs.message(catalogs.body(1, LISTED)))
    wait_for(lambda: (catalogs.HAVE, 1) in heard, "HAVE")
    specimen = backup.announcement(["0.0.0.0/0"], [64502, 64509])[wire.HEADER_SIZE:]
    backup.send(catalogs.message(catalogs.path(specimen, NUMBER)
                                 + catalogs.announce(1, path_number=NUMBER)))
    backup.send_table()
    wait_equal(customer.routes, {PREFIX: (64500, 64501)})
    # A backup that has only just arrived needs no question.
    wait_equal(lambda: kestrel.neighbor(backup)["accepted"], 1)
    kestrel.wait_settled()

    if restarts:
        backup.disconnect()
        wait_equal(lambda: kestrel.neighbor(backup)["state"], "restarting")
        backup.come_back(kestrel)
        kestrel.wait_established(backup)
    heard.clear()
    best.withdraw(PREFIX)
    wait_equal(customer.routes, {PREFIX: (64500, 64502, 64509)})
    asked = [number for kind, number in heard if kind == catalogs.ASK]
    assert asked == ([] if restarts else [NUMBER])
