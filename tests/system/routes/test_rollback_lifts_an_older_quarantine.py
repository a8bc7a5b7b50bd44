"""The rollback of a lower limit ends no quarantine from before the reload (bug 431)."""

import time

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

LEAK = [f"11.0.{n}.0/24" for n in range(200)]


def leaked(network: Network, returns_meanwhile: bool) -> int:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=100)
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    customer.announce(*LEAK)
    assert customer.wait_notification() == wire.Notification(6, 1)
    kestrel.neighbors[0]["max_prefixes"] = 50
    kestrel.reload("--confirm", "600")
    if returns_meanwhile:
        customer.connect(kestrel)
        customer.announce(*LEAK[:60])  # the leak's first UPDATE
        assert customer.wait_notification() == wire.Notification(6, 1)
    kestrel.ctl("rollback")
    customer.connect(kestrel)
    customer.announce(*LEAK[:60])
    time.sleep(3)
    return len(provider.routes())


def test_rollback_lifts_an_older_quarantine(network: Network) -> None:
    assert leaked(network, True) == 0


def test_rollback_lifts_an_older_quarantine_control(network: Network) -> None:
    assert leaked(network, False) == 0
