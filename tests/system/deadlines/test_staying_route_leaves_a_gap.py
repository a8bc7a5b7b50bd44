"""A reload that moves a customer off one provider leaves it without a route for 0.7 s.

The customer has the prefix under both files. The control makes the two edits in separate reloads.
"""

import pytest

from harness.border import end_table, withdrawn_from
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"
POLICIES = """
[[policy.demote]]
set_preference = 50

[[policy.avoid]]
if.first_as = 64501
then = "reject"
"""


@pytest.mark.parametrize("is_one_reload", [
    pytest.param(True, id="trigger", marks=known_bug("bug 832")),
    pytest.param(False, id="control")])
def test_staying_route_leaves_a_gap(network: Network, is_one_reload: bool) -> None:
    border = Kestrel(network)
    border.more_config = POLICIES
    provider = Speaker(network, 64501).attach(border, "provider")
    customer = Speaker(network, 64510).attach(border, "customer")
    other_border = Speaker(network, border.asn).attach(border, None)
    start_with(border, provider, customer, other_border)
    provider.announce(PREFIX, path=(provider.asn, 64600))
    customer.wait_route(PREFIX)
    other_border.announce(PREFIX, path=(64502, 64600))
    wait_equal(lambda: border.neighbor(other_border)["accepted"], 1)
    for speaker in (provider, customer, other_border):
        end_table(speaker)
    border.wait_settled()
    moved = {PREFIX: (border.asn, 64502, 64600)}

    border.neighbors[0]["import"] = "demote"
    if not is_one_reload:
        border.reload()
        wait_equal(customer.routes, moved)
    border.neighbors[1]["export"] = "avoid"
    border.reload()
    wait_equal(customer.routes, moved)
    border.wait_settled()
    with symptom():
        assert withdrawn_from(customer) == []
