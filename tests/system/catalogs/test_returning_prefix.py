"""A prefix that returns by two ways, the worse one first, is announced once for each."""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def test_returning_prefix(network: Network) -> None:
    kestrel = Kestrel(network)
    worse = Speaker(network, 64501).attach(kestrel, "provider")
    better = Speaker(network, 64502).attach(kestrel, "peer")
    reader = Speaker(network, 64503).attach(kestrel, "customer")
    start_with(kestrel, worse, better, reader)
    better.announce(PREFIX)
    reader.wait_route(PREFIX)
    better.withdraw(PREFIX)
    wait_equal(reader.routes, {})
    seen = len(reader.session.updates)

    worse.announce(PREFIX)
    reader.wait_route(PREFIX)
    better.announce(PREFIX)
    wait_equal(reader.routes, {PREFIX: (kestrel.asn, better.asn)})
    assert [(list(update.announced), list(update.withdrawn))
            for update in reader.session.updates[seen:]
            if update.announced or update.withdrawn] == [([PREFIX], [])] * 2
