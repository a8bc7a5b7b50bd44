"""Draining one of a client's two reflector sessions shows the provider nothing (bug 158).

    customer - near = two reflectors = far - provider, and a peer that offers the prefix too
"""

import pytest

from harness import wire
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


@pytest.mark.parametrize("drainer, drained", [("near", "first"), ("first", "near"),
                                              ("far", "first"), ("first", "far")])
def test_the_other_reflectors_copy_takes_over_at_once(network: Network, drainer: str,
                                                      drained: str) -> None:
    routers = {name: Kestrel(network) for name in ("first", "second", "near", "far")}
    first, second, near, far = routers.values()
    for reflector in (first, second):
        for client in (near, far):
            reflector.add_neighbor(client, None, reflector_client=True)
            client.add_neighbor(reflector, None)
        reflector.start()
    customer = Speaker(network, 64505).attach(near, "customer")
    provider = Speaker(network, 64501).attach(far, "provider")
    peer = Speaker(network, 64502).attach(far, "peer")
    start_with(near, customer)
    start_with(far, provider, peer)
    for speaker in (customer, provider, peer):
        end_table(speaker)
    customer.announce(PREFIX)
    provider.wait_route(PREFIX)
    peer.announce(PREFIX, path=[64502, 64505])
    wait_equal(lambda: len(far.query("show", "route", PREFIX)), 3)

    routers[drainer].ctl("drain", "--wait", "1", routers[drained].address)

    wait_equal(lambda: len(far.query("show", "route", PREFIX)), 2)
    told = [update for update in provider.session.updates if update.announced or update.withdrawn]
    assert [update.withdrawn for update in told] == [[]]
    assert told[0].announced[PREFIX].value(wire.COMMUNITIES) is None
