"""In a small table, a swap fits the limit of a neighbor that once held more (bug 869)."""

import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

HALF = 200


def block(first: int) -> list[str]:
    return [f"{first}.0.{number}.0/24" for number in range(HALF)]


def demoting(first: int) -> str:
    return f'[[policy.demote]]\nif.prefix = "{first}.0.0.0/8 le 24"\nset_preference = 50\n'


@pytest.mark.parametrize("is_internal", [True, False], ids=["ibgp", "provider"])
@pytest.mark.parametrize("had_peak", [True, False], ids=["trigger", "control"])
def test_a_swap_fits(network: Network, had_peak: bool, is_internal: bool) -> None:
    border, neighbor = Kestrel(network), Kestrel(network, 64500 if is_internal else 64503)
    border.more_config = demoting(20)
    customer = Speaker(network, 64501).attach(border, "customer", **{"import": "demote"})
    other_border = Speaker(network, border.asn).attach(border, None)
    border.add_neighbor(neighbor, None if is_internal else "provider")
    keys = neighbor.add_neighbor(border, None if is_internal else "customer")
    start_with(border, customer, other_border)
    for speaker, first_as in (other_border, 64509), (customer, customer.asn):
        speaker.announce(*block(20), *block(21), path=(first_as,))
        end_table(speaker)
        wait_equal(lambda: border.neighbor(speaker)["accepted"], 2 * HALF)
    border.wait_settled()
    neighbor.start()
    wait_equal(lambda: neighbor.neighbor(border)["received"], HALF)
    if had_peak:
        customer.announce(*block(22))
        wait_equal(lambda: neighbor.neighbor(border)["received"], 2 * HALF)
        customer.withdraw(*block(22))
        wait_equal(lambda: neighbor.neighbor(border)["received"], HALF)
    keys["max_prefixes"] = HALF * 11 // 10
    neighbor.reload()
    time.sleep(2)
    neighbor.assert_never_reset(border)

    border.more_config = demoting(21)
    border.reload()
    time.sleep(3)
    assert neighbor.neighbor(border)["flaps"] == 0
    wait_equal(lambda: set(neighbor.routes()), set(block(20)))
    neighbor.assert_never_reset(border)
