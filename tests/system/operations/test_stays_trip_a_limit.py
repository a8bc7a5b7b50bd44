"""A swap of preferences keeps an iBGP or ADD-PATH neighbor within its prefix limit (bug 854).

The neighbor holds 3,000 prefixes before and after, and allows 3,300. The half that loses to another
border's routes stays installed for 0.7 s, so the half that wins must wait for that.
"""

from collections.abc import Sequence

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

HALF = 3_000
BLOCKS = (20, 21)
SWAP = [[21]]
TWO_STEPS = [[20, 21], [21]]


def demoting(blocks: Sequence[int]) -> str:
    return "".join(f'[[policy.demote]]\nif.prefix = "{block}.0.0.0/8 le 24"\nset_preference = 50\n'
                   for block in blocks)


@pytest.mark.parametrize("kind, steps", [
    pytest.param("ibgp", SWAP, id="ibgp"),
    pytest.param("add_path", SWAP, id="add_path"),
    pytest.param("ibgp", TWO_STEPS, id="control-two-steps"),
    pytest.param("provider", SWAP, id="control-plain-provider")])
def test_stays_trip_a_limit(network: Network, kind: str, steps: list[list[int]]) -> None:
    is_internal = kind == "ibgp"
    border, neighbor = Kestrel(network), Kestrel(network, 64500 if is_internal else 64503)
    border.more_config = demoting([20])
    customer = Speaker(network, 64501).attach(border, "customer", **{"import": "demote"})
    other_border = Speaker(network, border.asn).attach(border, None)
    keys = {"add_path": "both"} if kind == "add_path" else {}
    border.add_neighbor(neighbor, None if is_internal else "provider", **keys)
    neighbor.add_neighbor(border, None if is_internal else "customer",
                          max_prefixes=HALF * 11 // 10, **keys)
    start_with(border, customer, other_border)
    prefixes = [f"{block}.{number // 256}.{number % 256}.0/24"
                for block in BLOCKS for number in range(HALF)]
    for speaker, first_as in ((customer, customer.asn), (other_border, 64509)):
        for first in range(0, len(prefixes), 20):
            speaker.announce(*prefixes[first:first + 20], path=(first_as, 1000 + first))
        end_table(speaker)
        wait_equal(lambda: border.neighbor(speaker)["accepted"], len(prefixes))
    border.wait_settled()
    neighbor.start()
    wait_equal(lambda: neighbor.neighbor(border)["received"], HALF)

    for blocks in steps:
        border.more_config = demoting(blocks)
        border.reload()
        border.wait_settled()
        neighbor.wait_settled()
    assert "6/1" not in str(neighbor.neighbor(border)["last_error"])
    neighbor.assert_never_reset(border)
