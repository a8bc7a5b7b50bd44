"""An old router that only calls, and hangs up on our OPEN before it sends one, is offered less."""

import pytest

from harness import catalogs, wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


@pytest.mark.parametrize("resets", [
    False, pytest.param(True, marks=known_bug("bug 458, since an idle router looks the same"))])
def test_caller_hangs_up_before_its_open(network: Network, resets: bool) -> None:
    kestrel = Kestrel(network)
    old = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start()
    offers = []
    for _ in range(10):
        connection = old.dial(kestrel)
        offers.append(connection.expect(wire.OPEN))
        if resets:
            connection.reset()
        else:
            connection.close()
        wait_equal(lambda: kestrel.neighbor(old)["state"], "active")
    assert catalogs.CAPABILITY in offers[0]
    with symptom():
        assert any(catalogs.CAPABILITY not in offer for offer in offers)
