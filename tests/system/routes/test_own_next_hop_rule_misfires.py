"""A route is withheld only from the neighbor that would get its own address (bug 425)."""

import time

import pytest

from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import via
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


@pytest.mark.parametrize("asn", [64500, 64501], ids=["ibgp", "ebgp"])
@pytest.mark.parametrize("names_it", [True, False], ids=["trigger", "_control"])
def test_a_rule_gives_another_next_hop(network: Network, names_it: bool, asn: int) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = '[[policy.out]]\nset_next_hop = "10.0.0.77"'
    source = Speaker(network, 64510).attach(kestrel, "provider")
    recipient = Speaker(network, asn)
    recipient.attach(kestrel, None if asn == 64500 else "customer", export="out")
    start_with(kestrel, source, recipient)
    source.announce(PREFIX, more=via(recipient.address if names_it else "10.0.0.66"))
    assert recipient.wait_route(PREFIX).next_hop == "10.0.0.77"


@pytest.mark.parametrize("named", [0, 1, 2, None], ids=["first", "second", "third", "_control"])
def test_add_path_clients_with_the_same_rules(network: Network, named: int | None) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = '[[policy.out]]\nif.origin_as = 8\nset_next_hop = "self"'
    source = Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
    clients = [PathSpeaker(network, 64500, kestrel, None, RECEIVE, reflector_client=True,
                           export="out") for _ in range(3)]
    start_with(kestrel, source, *clients)
    time.sleep(1)
    source.announce(PREFIX, path=[7],
                    more=via("10.0.0.66" if named is None else clients[named].address))
    time.sleep(4)
    wait_equal(lambda: [PREFIX in paths_at(it) for it in clients], [n != named for n in range(3)])
