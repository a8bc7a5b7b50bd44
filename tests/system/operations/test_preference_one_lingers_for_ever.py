"""A route with GRACEFUL_SHUTDOWN yields to a peer's, whatever low preference our border gives it.

    customer - border - far - peer
"""

import time

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


def customer_shuts_down(network: Network, preference: int) -> None:
    border, far = Kestrel(network), Kestrel(network)
    border.add_neighbor(far, None, export="maintenance")
    border.more_config = ('[[policy.maintenance]]\nif.community = "graceful-shutdown"\n'
                          f"set_preference = {preference}\n")
    far.add_neighbor(border, None)
    customer = Speaker(network, 64505).attach(border, "customer")
    peer = Speaker(network, 64502).attach(far, "peer")
    start_with(border, customer)
    start_with(far, peer)
    customer.announce(PREFIX)
    wait_equal(far.routes, {PREFIX: (64505,)})
    peer.announce(PREFIX, path=[64502, 64505])
    time.sleep(1)

    customer.announce(PREFIX, more={wire.COMMUNITIES: wire.u16(65535, 0)})
    for router in (far, border):
        wait_equal(router.routes, {PREFIX: (64502, 64505)}, patience=62)


def test_preference_one(network: Network) -> None:
    customer_shuts_down(network, 1)


def test_control_preference_two(network: Network) -> None:
    customer_shuts_down(network, 2)
