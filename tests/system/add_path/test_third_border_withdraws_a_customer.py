"""A third border holds a customer's backup at preference 0, so a peer's route wins in a failover.

Its provider may not have that route, and gets a withdrawal. journal/backups.md has the trade.
"""

import itertools

from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


@known_race("the cost of the fix of bug 926")
def test_the_provider_keeps_a_route(network: Network) -> None:
    main, spare, third = borders = [Kestrel(network) for _ in range(3)]
    for border, other in itertools.permutations(borders, 2):
        border.add_neighbor(other, None, send_backup=True)
    links = [Speaker(network, 701).attach(border, "customer") for border in (main, spare)]
    peer = Speaker(network, 702).attach(third, "peer")
    provider = Speaker(network, 703).attach(third, "provider")
    start_with(main, links[0])
    start_with(spare, links[1])
    start_with(third, peer, provider)
    for speaker, path in zip((*links, peer), ([701], [701, 701], [702, 701])):
        speaker.announce(PREFIX, path=path)
    for speaker in *links, peer, provider:
        end_table(speaker)
    wait_equal(provider.routes, {PREFIX: (64500, 701)})
    wait_equal(lambda: len(third.query("show", "route", PREFIX)), 3)
    for border in borders:
        wait_equal(border.routes, {PREFIX: (701,)})
        border.wait_settled()
    before = len(provider.session.updates)

    main.kill()
    wait_equal(provider.routes, {PREFIX: (64500, 701, 701)})
    withdrawals = [update for update in provider.session.updates[before:] if update.withdrawn]
    with symptom():
        assert not withdrawals
