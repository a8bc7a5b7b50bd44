"""The rest of bug 240: a peer's route does not stay when another border's customer wins."""

import itertools
import time

from harness.border import end_table, withdrawn_from
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"


@known_race("bug 240, if the routes differ in reach")
def test_beaten_peer_route_leaves_a_gap(network: Network) -> None:
    routers = loser, winner, third = [Kestrel(network, 64500) for _ in range(3)]
    for near, far in itertools.permutations(routers, 2):
        near.add_neighbor(far, None)
    winner.more_config = "[[policy.prefer]]\nset_preference = 300\n"
    old = Speaker(network, 64501).attach(loser, "peer")
    new = Speaker(network, 64502).attach(winner, "customer", **{"import": "prefer"})
    customer = Speaker(network, 64510).attach(third, "customer")
    for router in routers:
        router.start()
    for speaker, router in zip((old, new, customer), routers):
        speaker.connect(router)
        end_table(speaker)
    for near, far in itertools.permutations(routers, 2):
        near.wait_established(far)
    old.announce(PREFIX, path=(old.asn, 64600))
    customer.wait_route(PREFIX)
    time.sleep(1)

    # One lost segment delays the new route by TCP's shortest timeout.
    with dropping(third.host, f"ip saddr {winner.address} tcp flags & psh == psh"):
        new.announce(PREFIX, path=(new.asn, 64600))
        wait_equal(lambda: loser.neighbor(winner)["accepted"], 1)

    wait_equal(customer.routes, {PREFIX: (third.asn, new.asn, 64600)})
    with symptom():
        assert withdrawn_from(customer) == []
