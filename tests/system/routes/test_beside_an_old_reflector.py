"""Beside a reflector of version 0.3.1, Kestrel ranks MEDs as that version does (bug 644)."""

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def old_capability(reflects: bool) -> bytes:
    return wire.capability(240, b"KMED" + bytes([reflects]))


def test_our_open_keeps_it_from_hiding_meds(network: Network) -> None:
    kestrel = Kestrel(network)
    old = Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
    kestrel.start()
    assert old_capability(False) in old.dial(kestrel).expect(wire.OPEN)


@pytest.mark.parametrize("reflects", [True, False], ids=["reflector", "control"])
def test_all_meds_are_compared_while_the_session_lasts(network: Network, reflects: bool) -> None:
    kestrel = Kestrel(network)
    old = Speaker(network, 64500).attach(kestrel, None)
    old.capabilities += old_capability(reflects)
    high, low = (Speaker(network, asn).attach(kestrel, "provider") for asn in (1, 2))
    high.id, low.id = "10.9.0.1", "10.9.0.2"
    start_with(kestrel, old, high, low)
    high.announce(PREFIX, more={wire.MED: wire.u32(20)})
    low.announce(PREFIX, more={wire.MED: wire.u32(10)})
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 2)
    wait_equal(lambda: old.wait_route(PREFIX).value(wire.MED), wire.u32(10 if reflects else 20))
    assert "moved" not in kestrel.ctl("plan").replace(" 0 moved", "")

    old.disconnect()
    wait_equal(kestrel.routes, {PREFIX: (1,)})
