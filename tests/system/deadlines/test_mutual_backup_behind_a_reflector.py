"""A neighbor on two clients of a reflector keeps its routes when both links get worse together.

    provider = near, distant - reflector - far - customer     (`distant` is 80 ms away)
"""

import itertools
import time

import pytest

from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with

PREFIX = "11.0.0.0/24"
ROUND_TRIP = 0.08


@pytest.mark.parametrize("reflected", [True, False], ids=["reflector", "control_full_mesh"])
def test_the_customer_keeps_its_route(network: Network, reflected: bool) -> None:
    """The provider's way gets longer. It says so on the main link, and soon after on the other."""
    near, distant, far = borders = [Kestrel(network, 64500) for _ in range(3)]
    reflector = Kestrel(network, 64500)
    if reflected:
        for border in borders:
            reflector.add_neighbor(border, None, reflector_client=True)
            border.add_neighbor(reflector, None)
    else:
        for one, other in itertools.permutations(borders, 2):
            one.add_neighbor(other, None)
    LongLine(distant.host, (reflector if reflected else near).host, ROUND_TRIP)
    main = Speaker(network, 64501).attach(near, "provider")
    spare = Speaker(network, 64501).attach(distant, "provider")
    customer = Speaker(network, 64502).attach(far, "customer")
    for border, speaker in zip(borders, (main, spare, customer)):
        start_with(border, speaker)
    reflector.start()
    reflector.wait_established(*borders) if reflected else distant.wait_established(near, far)

    for turn in range(4):
        length = 1 + 3 * turn
        main.announce(PREFIX, path=[64501] * length)
        time.sleep(ROUND_TRIP if turn else 1)
        spare.announce(PREFIX, path=[64501] * (length + 1))
        time.sleep(3)
        assert customer.routes() == {PREFIX: (64500, *[64501] * length)}
    assert not any(update.withdrawn for update in customer.session.updates)
