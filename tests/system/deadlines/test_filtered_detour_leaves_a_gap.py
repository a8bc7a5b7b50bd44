"""Bug 832, without a reload: a worse route stays, although a customer's rule rejects it."""

import pytest

from harness import wire
from harness.border import end_table, withdrawn_from
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"
POLICY = """
[[policy.avoid]]
if.community = "2:1"
then = "reject"
"""


@pytest.mark.parametrize("community", [pytest.param(1, id="trigger", marks=known_race("bug 832")),
                                       pytest.param(2, id="control")])
def test_filtered_detour_leaves_a_gap(network: Network, community: int) -> None:
    border = Kestrel(network)
    border.more_config = POLICY
    provider = Speaker(network, 64501).attach(border, "provider")
    customer = Speaker(network, 64510).attach(border, "customer", export="avoid")
    other_border = Speaker(network, border.asn).attach(border, None)
    start_with(border, provider, customer, other_border)
    provider.announce(PREFIX, path=(provider.asn, 64600))
    customer.wait_route(PREFIX)
    other_border.announce(PREFIX, path=(64502, 64503, 64600))
    wait_equal(lambda: border.neighbor(other_border)["accepted"], 1)
    for speaker in (provider, customer, other_border):
        end_table(speaker)
    border.wait_settled()

    provider.announce(PREFIX, path=(*[provider.asn] * 4, 64600),
                      more={wire.COMMUNITIES: wire.u16(2, community)})

    wait_equal(customer.routes, {PREFIX: (border.asn, 64502, 64503, 64600)})
    with symptom():
        assert withdrawn_from(customer) == []
