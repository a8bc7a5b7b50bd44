"""What is left of bugs 642 and 926: a backup reaches a router that its sender forwards to."""

from harness.border import PREFIX
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


@known_race("bug 642, if two reflectors each raise another border's route")
def test_reflectors_that_contradict_each_other(network: Network) -> None:
    reflectors = [Kestrel(network, cluster_id="10.9.9.9") for _ in range(2)]
    borders = [Kestrel(network) for _ in range(2)]
    exits = [Speaker(network, 64501).attach(border, "provider") for border in borders]
    for reflector, favorite in zip(reflectors, borders):
        reflector.more_config = "[[policy.raise]]\nset_preference = 200\n"
        for border in borders:
            reflector.add_neighbor(border, None, reflector_client=True,
                                   **{"import": ["raise"] if border is favorite else []})
            border.add_neighbor(reflector, None, send_backup=True)
        reflector.start()
    for border, link in zip(borders, exits):
        start_with(border, link)
        link.announce(PREFIX)
    for border in borders:
        wait_equal(lambda: len(border.query("show", "route", PREFIX)), 2)
        border.wait_settled()
    hops = [border.query("show", "route", PREFIX)[0]["next_hop"] for border in borders]
    with symptom():
        assert hops != [border.address for border in reversed(borders)]


@known_race("bug 926, at a router without another route")
def test_a_router_that_hears_only_of_the_backup(network: Network) -> None:
    spare = Kestrel(network)
    main, middle = (Speaker(network, 64500).attach(spare, None, send_backup=True) for _ in range(2))
    provider = Speaker(network, 64501).attach(spare, "provider")
    start_with(spare, main, middle, provider)
    main.announce(PREFIX, path=[64502])
    wait_equal(spare.routes, {PREFIX: (64502,)})
    provider.announce(PREFIX, path=[64501, 64502])
    main.wait_route(PREFIX)
    spare.wait_settled()
    sent = spare.paths("advertised", middle.address)
    with symptom():
        assert not sent
