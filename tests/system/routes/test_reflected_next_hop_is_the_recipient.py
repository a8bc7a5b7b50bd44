"""RFC 4271 section 5.1.3: no neighbor is sent its own address as a next hop (bug 425)."""

import pytest

from harness.border import via
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for


@pytest.mark.parametrize("names_recipient", [True, False], ids=["recipient", "control"])
def test_reflected_next_hop_is_the_recipient(network: Network, names_recipient: bool) -> None:
    kestrel = Kestrel(network, hold_time=90)
    source, recipient = (Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
                         for _ in range(2))
    start_with(kestrel, source, recipient)
    source.announce("11.0.0.0/24", path=[7],
                    more=via((recipient if names_recipient else source).address))
    source.announce("12.0.0.0/24", path=[8])
    recipient.wait_route("12.0.0.0/24")
    kestrel.wait_settled()
    assert recipient.address not in [route.next_hop for route in recipient.session.routes.values()]


@pytest.mark.parametrize(("asn", "rule", "is_sent"), [
    (64500, 'set_next_hop = "self"', True),
    (64500, 'if.origin_as = 7\nset_next_hop = "self"', True),
    (64500, 'if.origin_as = 8\nset_next_hop = "self"', False),
    (64501, 'set_next_hop = "unchanged"', False)],
    ids=["all", "it", "another", "unchanged"])
def test_the_next_hop_counts_as_the_rules_leave_it(network: Network, asn: int, rule: str,
                                                   is_sent: bool) -> None:
    kestrel = Kestrel(network, hold_time=90)
    kestrel.more_config = f"[[policy.out]]\n{rule}"
    source = Speaker(network, 64500).attach(kestrel, None, reflector_client=True)
    recipient = Speaker(network, asn).attach(kestrel, None if asn == 64500 else "customer",
                                             export="out")
    start_with(kestrel, source, recipient)
    source.announce("11.0.0.0/24", path=[7])
    recipient.wait_route("11.0.0.0/24")
    source.announce("11.0.0.0/24", path=[9, 7], more=via(recipient.address))
    wait_for(lambda: all(9 in path for path in recipient.routes().values()), "the change")
    assert recipient.routes() == ({"11.0.0.0/24": (9, 7)} if is_sent else {})


@pytest.mark.parametrize("place", [0, 1])
def test_neighbors_with_the_same_rules_still_get_the_route(network: Network, place: int) -> None:
    kestrel = Kestrel(network, hold_time=90)
    kestrel.more_config = '[[policy.out]]\nset_next_hop = "unchanged"'
    source = Speaker(network, 64510).attach(kestrel, "provider")
    customers = [Speaker(network, asn).attach(kestrel, "customer", export="out")
                 for asn in (64501, 64502)]
    named, other = customers[place], customers[1 - place]
    start_with(kestrel, source, *customers)
    source.announce("11.0.0.0/24", more=via(named.address))

    def next_hops() -> list[list[str]]:
        return [[str(route.next_hop) for route in it.session.routes.values()]
                for it in (named, other)]

    wait_equal(next_hops, [[], [named.address]])
    assert "this neighbor's own address" in kestrel.ctl("explain", "11.0.0.0/24")
    kestrel.ctl("upgrade")
    for choice, expected in (("self", [[kestrel.address]] * 2),
                             ("unchanged", [[], [named.address]])):
        kestrel.more_config = f'[[policy.out]]\nset_next_hop = "{choice}"'
        kestrel.reload()
        wait_equal(next_hops, expected)
