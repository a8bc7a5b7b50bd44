"""A reload that has a full table to judge holds up neither a withdrawal nor a lone change."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.heavy

SIZE = 900_000
PREFIX = "90.0.0.0/24"


def reject(policy: str, asn: int) -> str:
    return f'[[policy.{policy}]]\nif.path_contains = {asn}\nthen = "reject"\n'


def test_a_withdrawal_beside_own_prefixes_with_communities_of_their_own(network: Network) -> None:
    router = Kestrel(network, 100, originate_file="own")
    provider = Speaker(network, 201).attach(router, "provider", **{"import": "in"})
    customer = Speaker(network, 202).attach(router, "customer", export="none")
    peer = Speaker(network, 300).attach(router, "peer", export="theirs")
    exports = ('[[policy.none]]\nthen = "reject"\n'
               '[[policy.theirs]]\nunless.path_contains = 202\nthen = "reject"\n')
    router.more_config = reject("in", 174) + exports
    router.host.write("own", "".join(
        f"{tables.prefix(2_000_000 + n)} {1 + n // 50000}:{n % 50000}\n" for n in range(100_000)))
    start_with(router, provider, customer, peer)
    provider.send(tables.announcements(provider, range(SIZE), 20))
    customer.announce(PREFIX)
    peer.wait_route(PREFIX)
    wait_equal(lambda: router.neighbor(provider)["received"], SIZE)
    router.wait_settled()

    router.more_config = reject("in", 175) + exports
    router.reload()
    time.sleep(0.1)
    customer.disconnect()
    wait_for(lambda: PREFIX not in peer.session.routes, "the withdrawal", patience=2)
    router.wait_settled()
    router.assert_never_reset(provider, peer)


def test_an_announcement_while_another_neighbors_export_rule_waits(network: Network) -> None:
    def rules(step: int) -> str:
        return (f"{reject('out', 174 + step)}[[policy.in]]\nset_preference = {50 + step}\n"
                + "".join(reject("in", asn) for asn in range(1000, 1200)))

    router = Kestrel(network, 100, hold_time=90)
    providers = [Speaker(network, 201 + n).attach(router, "provider", **{"import": "in"})
                 for n in range(4)]
    peer = Speaker(network, 300).attach(router, "peer", export="out")
    router.more_config = rules(0)
    start_with(router, *providers, peer)
    for provider in providers:
        provider.send(tables.announcements(provider, range(SIZE), 3))
    for provider in providers:
        wait_equal(lambda: router.neighbor(provider)["received"], SIZE)
    router.wait_settled()

    router.more_config = rules(1)
    router.reload()
    router.ctl("announce", PREFIX)
    wait_for(lambda: PREFIX in providers[0].session.routes, "the announcement", patience=1)
