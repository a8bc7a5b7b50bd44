"""A neighbor that was closed for passing a limit does not leak again with each new session."""

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX_LIMIT_REACHED = wire.Notification(6, 1)
LIMIT = 4000  # on a customer's origins, unless it has one on its prefixes
OWN = "11.0.0.0/24"


def leak(customer: Speaker, numbers: range) -> bytes:
    return b"".join(customer.announcement([tables.prefix(n)], [64501, 3356, 100_000 + n])
                    for n in numbers)


@pytest.mark.parametrize("keys", [{}, {"max_prefixes": LIMIT}], ids=["origins", "prefixes"])
def test_the_leak_does_not_return_and_a_mended_table_does(network: Network,
                                                          keys: dict[str, object]) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", **keys)
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    within, beyond = leak(customer, range(LIMIT)), leak(customer, range(LIMIT, LIMIT + 1))
    start_with(kestrel, customer, provider)
    customer.send(within)
    wait_equal(lambda: len(provider.routes()), LIMIT)
    customer.send(beyond)
    assert customer.wait_notification() == PREFIX_LIMIT_REACHED
    wait_equal(provider.routes, {})
    changes = kestrel.summary()["changes"]

    customer.connect(kestrel)
    customer.send(within + beyond)
    assert customer.wait_notification() == PREFIX_LIMIT_REACHED
    assert kestrel.summary()["changes"] == changes

    customer.connect(kestrel)
    customer.announce(OWN)  # and no End-of-RIB
    provider.wait_route(OWN)
    assert sum(len(update.announced) for update in provider.session.updates) == LIMIT + 1
