"""An old router that only calls, and hangs up on our OPEN before it sends one, is offered less."""

from harness import catalogs, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


def test_caller_hangs_up_before_its_open(network: Network) -> None:
    kestrel = Kestrel(network)
    old = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start()
    offers = []
    for _ in range(10):
        connection = old.dial(kestrel)
        offers.append(connection.expect(wire.OPEN))
        connection.close()
        wait_equal(lambda: kestrel.neighbor(old)["state"], "active")
    assert catalogs.CAPABILITY in offers[0]
    assert any(catalogs.CAPABILITY not in offer for offer in offers)
