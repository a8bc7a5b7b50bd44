"""A leaker's first, strict `max_prefixes` does not end its quarantine (bug 584)."""

import contextlib
import time

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with


def leaked(network: Network, **keys: object) -> int:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    leak = [customer.announcement([tables.prefix(n)], [64501, 1000 + n]) for n in range(4100)]
    with contextlib.suppress(OSError):
        customer.send(b"".join(leak))
    assert customer.wait_notification() == wire.Notification(6, 1)
    kestrel.neighbors[0].update(keys)
    kestrel.reload()
    customer.connect(kestrel)
    customer.send(b"".join(leak[:90]))
    time.sleep(4)
    return len(provider.routes())


def test_first_limit_lifts_the_quarantine(network: Network) -> None:
    assert leaked(network, max_prefixes=100) == 0


def test_first_limit_lifts_the_quarantine_control(network: Network) -> None:
    assert leaked(network) == 0
