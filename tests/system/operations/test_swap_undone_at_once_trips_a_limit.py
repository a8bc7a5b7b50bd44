"""Bug 892: a swap that a second reload undoes within 0.7 s can trip a neighbor's limit."""

import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

HALF = 200


def block(first: int) -> list[str]:
    return [f"{first}.0.{number}.0/24" for number in range(HALF)]


def demoting(first: int) -> str:
    return f'[[policy.demote]]\nif.prefix = "{first}.0.0.0/8 le 24"\nset_preference = 50\n'


@pytest.mark.parametrize("is_add_path, at_once, times", [
    pytest.param(False, True, 1, id="provider"),
    pytest.param(False, True, 8, id="alternating", marks=known_race("bug 892")),
    pytest.param(True, True, 1, id="add-path", marks=known_race("bug 892")),
    pytest.param(True, False, 1, id="control")])
def test_both_swaps_fit(network: Network, is_add_path: bool, at_once: bool, times: int) -> None:
    border, neighbor = Kestrel(network), Kestrel(network, 64500 if is_add_path else 64503)
    add_path = "both" if is_add_path else "off"
    border.more_config = demoting(20)
    customer = Speaker(network, 64501).attach(border, "customer", **{"import": "demote"})
    other_border = Speaker(network, border.asn).attach(border, None)
    border.add_neighbor(neighbor, None if is_add_path else "provider", add_path=add_path)
    neighbor.add_neighbor(border, None if is_add_path else "customer", add_path=add_path,
                          max_prefixes=HALF * 11 // 10)
    start_with(border, customer, other_border)
    for speaker, first_as in (other_border, 64509), (customer, customer.asn):
        speaker.announce(*block(20), *block(21), path=(first_as,))
        end_table(speaker)
        wait_equal(lambda: border.neighbor(speaker)["accepted"], 2 * HALF)
    border.wait_settled()
    neighbor.start()
    wait_equal(lambda: set(neighbor.routes()), set(block(21)))

    for _ in range(times):
        border.more_config = demoting(21)
        border.reload()
        time.sleep(0.3)
        if not at_once:
            wait_equal(lambda: set(neighbor.routes()), set(block(20)))
            border.wait_settled()
            time.sleep(2)
        border.more_config = demoting(20)
        border.reload()
        time.sleep(0.3)
    time.sleep(3)
    flaps = neighbor.neighbor(border)["flaps"]
    with symptom():
        assert flaps == 0
