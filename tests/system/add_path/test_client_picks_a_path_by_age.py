"""Of its reflector's own exits, an ADD-PATH client picks the one in use, whichever came first.

A reflector with a peer's and a customer's route of equal preference sends both, each with itself
as next hop. It forwards to the peer. A client that installed the customer's route would announce
it to its provider, whose traffic would then leave by the peer.
"""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.router import AsPath
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
USED = (64501, 1)
ROLES = [("peer", "customer"), ("provider", "provider")]


def clients_choice(network: Network, roles: tuple[str, str],
                   best_comes_first: bool) -> tuple[AsPath, dict[str, AsPath]]:
    reflector, client = Kestrel(network, 64500), Kestrel(network, 64500)
    reflector.add_neighbor(client, None, reflector_client=True, add_path="send")
    client.add_neighbor(reflector, None, add_path="receive")
    best = Speaker(network, 64501).attach(reflector, roles[0])
    other = Speaker(network, 64502).attach(reflector, roles[1])
    if roles[1] == "customer":
        reflector.neighbors[-1]["import"] = "like-a-peer"
        reflector.more_config = "[[policy.like-a-peer]]\nset_preference = 200\n"
    provider = Speaker(network, 64503).attach(client, "provider")
    start_with(client, provider)
    start_with(reflector, best, other)
    for count, speaker in enumerate([best, other] if best_comes_first else [other, best], 1):
        speaker.announce(PREFIX, path=[speaker.asn, 1])
        wait_equal(lambda: client.neighbor(reflector)["received"] >= 1, True)
        wait_equal(lambda: len(reflector.query("show", "route", PREFIX)), count)
    time.sleep(5)
    assert reflector.routes() == {PREFIX: USED} and client.summary()["settled"]
    return client.routes()[PREFIX], provider.routes()


@pytest.mark.parametrize("roles", ROLES, ids="-".join)
def test_client_picks_a_path_by_age(network: Network, roles: tuple[str, str]) -> None:
    assert clients_choice(network, roles, False) == (USED, {})


@pytest.mark.parametrize("roles", ROLES, ids="-".join)
def test_client_picks_a_path_by_age_control(network: Network, roles: tuple[str, str]) -> None:
    assert clients_choice(network, roles, True) == (USED, {})


@pytest.mark.parametrize("best_comes_first", [False, True])
def test_with_a_preference_of_zero(network: Network, best_comes_first: bool) -> None:
    """Both providers drain, so no preference is left below that of the path in use."""
    reflector, client = Kestrel(network, 64500), Kestrel(network, 64500)
    reflector.add_neighbor(client, None, reflector_client=True, add_path="send")
    client.add_neighbor(reflector, None, add_path="receive")
    best, other = (Speaker(network, asn).attach(reflector, "provider") for asn in (64501, 64502))
    client.start()
    start_with(reflector, best, other)
    for count, speaker in enumerate([best, other] if best_comes_first else [other, best], 1):
        speaker.announce(PREFIX, path=[speaker.asn, 1], more={wire.COMMUNITIES: wire.u16(65535, 0)})
        wait_equal(lambda: client.neighbor(reflector)["received"] >= 1, True)
        wait_equal(lambda: len(reflector.query("show", "route", PREFIX)), count)
    assert reflector.routes() == {PREFIX: USED}
    wait_equal(client.routes, {PREFIX: USED})

    best.withdraw(PREFIX)
    wait_equal(client.routes, {PREFIX: (64502, 1)})
