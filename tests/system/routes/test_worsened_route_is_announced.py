"""A route that has become worse is announced while a better one is on offer (bug 1027)."""

from harness.border import PREFIX, end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal


@known_race("bug 1027")
def test_only_the_best_route_is_announced(network: Network) -> None:
    kestrel = Kestrel(network)
    first, second = (Speaker(network, asn).attach(kestrel, "customer") for asn in (701, 702))
    provider = Speaker(network, 703).attach(kestrel, "provider")
    start_with(kestrel, first, second, provider)
    for speaker in first, second, provider:
        end_table(speaker)
    first.announce(PREFIX, path=[701])
    wait_equal(provider.routes, {PREFIX: (64500, 701)})
    second.announce(PREFIX, path=[702, 701])
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 2)
    kestrel.wait_settled()
    before = len(provider.session.updates)

    first.announce(PREFIX, path=[701, 701, 701])
    wait_equal(provider.routes, {PREFIX: (64500, 702, 701)})
    announcements = [update for update in provider.session.updates[before:] if update.announced]
    with symptom():
        assert len(announcements) == 1
