"""A provider that offers its table throughout is not withdrawn from a third router's customer.

    provider = main, spare      one AS in a full mesh; the link on `spare` has a lower preference
                 \\   /
                  far - customer
"""

import itertools
import time

import pytest

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.long_line import LongLine
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


def withdrawals(network: Network, event: str, size: int, round_trip: float = 0) -> int:
    main, spare, far = routers = [Kestrel(network, 64500) for _ in range(3)]
    for one, other in itertools.permutations(routers, 2):
        one.add_neighbor(other, None)
    if round_trip:
        LongLine(main.host, far.host, round_trip)
    first = Speaker(network, 64501).attach(main, "provider")
    second = Speaker(network, 64501).attach(spare, "provider", **{"import": "spare"})
    spare.more_config = "[[policy.spare]]\nset_preference = 90\n"
    customer = Speaker(network, 64502).attach(far, "customer")
    for router, speaker in zip(routers, (first, second, customer)):
        start_with(router, speaker)
    main.wait_established(spare, far)
    spare.wait_established(far)
    first.send(tables.announcements(first, range(size), per_set=3))
    wait_equal(lambda: len(customer.session.routes), size)
    second.send(tables.announcements(second, range(size), per_set=3))
    wait_equal(lambda: spare.neighbor(second)["accepted"], size)

    for _ in range(3):
        time.sleep(3)
        if event == "silence":
            with dropping(first.host, ""):
                time.sleep(2.5)
            time.sleep(6)
        else:
            main.ctl("drain", first.address, "--keep", "--wait", "2")
            main.ctl("enable", first.address)
    time.sleep(4)
    main.assert_never_reset(first, spare, far)
    far.assert_never_reset(customer, spare)
    wait_equal(lambda: len(customer.session.routes), size)
    return sum(len(update.withdrawn) for update in customer.session.updates)


EVENTS = pytest.mark.parametrize("event", ["silence", "drain"])


@pytest.mark.heavy
@EVENTS
def test_a_large_table(network: Network, event: str) -> None:
    assert withdrawals(network, event, 200_000) == 0


@EVENTS
def test_a_router_10_ms_away(network: Network, event: str) -> None:
    assert withdrawals(network, event, 30, round_trip=0.01) == 0
