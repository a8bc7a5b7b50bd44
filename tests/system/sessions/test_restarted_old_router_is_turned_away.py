"""An old router whose OPEN changes at its graceful restart gets its session with one call."""

import time

from harness import catalogs, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_for

GRACEFUL_RESTART, HAS_RESTARTED = 64, 0x8000


def calls_until_established(old: Speaker, kestrel: Kestrel) -> int:
    for calls in range(1, 30):
        connection = old.dial(kestrel)
        connection.send(old.open_message())
        offer = connection.expect(wire.OPEN)
        answer = connection.receive()
        if answer and answer[0] == wire.KEEPALIVE and catalogs.CAPABILITY not in offer:
            old.establish(connection)
            kestrel.wait_established(old)
            return calls
        connection.close()
        time.sleep(0.3)
    raise AssertionError("no session")


def check(network: Network, flags: int) -> None:
    kestrel = Kestrel(network, graceful_restart=True)
    old = Speaker(network, 64501).attach(kestrel, "peer")
    usual = old.capabilities
    old.capabilities = usual + wire.capability(GRACEFUL_RESTART, wire.u16(120, 1) + b"\1\x80")
    kestrel.start()
    assert calls_until_established(old, kestrel) == 7
    old.disconnect()
    wait_for(lambda: bool(kestrel.neighbor(old)["state"] != "established"), "the session to end")

    old.capabilities = usual + wire.capability(GRACEFUL_RESTART,
                                               wire.u16(flags | 120, 1) + b"\1\x80")
    calls = calls_until_established(old, kestrel)
    assert calls == 1


def test_restarted_old_router_is_turned_away(network: Network) -> None:
    check(network, HAS_RESTARTED)


def test_restarted_old_router_is_turned_away_control(network: Network) -> None:
    check(network, 0)
