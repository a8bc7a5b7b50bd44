"""A swap by a rule on another border's routes fits an iBGP neighbor's limit (bug 870)."""

import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

HALF = 3_000


def rules(block: int, is_on_ibgp: bool) -> str:
    """The other border wins this block, and the provider the other one."""
    inside, outside = (200, 50) if is_on_ibgp else (50, 200)
    return (f"[[policy.steer]]\nset_preference = {outside}\n"
            f'[[policy.steer]]\nif.prefix = "{block}.0.0.0/8 le 24"\nset_preference = {inside}\n')


@pytest.mark.parametrize("add_path", ["off", "both"])
@pytest.mark.parametrize("is_on_ibgp", [True, False], ids=["trigger", "control"])
def test_a_swap_fits(network: Network, is_on_ibgp: bool, add_path: str) -> None:
    border, neighbor = Kestrel(network), Kestrel(network)
    border.more_config = rules(20, is_on_ibgp)
    provider = Speaker(network, 64501).attach(border, "provider")
    other_border = Speaker(network, border.asn).attach(border, None)
    border.neighbors[is_on_ibgp]["import"] = "steer"
    border.add_neighbor(neighbor, None, add_path=add_path)
    neighbor.add_neighbor(border, None, max_prefixes=HALF * 11 // 10, add_path=add_path)
    start_with(border, provider, other_border)
    prefixes = [f"{block}.{number // 256}.{number % 256}.0/24"
                for block in (20, 21) for number in range(HALF)]
    for speaker, first_as in (provider, provider.asn), (other_border, 64509):
        for first in range(0, len(prefixes), 20):
            speaker.announce(*prefixes[first:first + 20], path=(first_as, 1000 + first))
        end_table(speaker)
        wait_equal(lambda: border.neighbor(speaker)["accepted"], len(prefixes))
    border.wait_settled()
    neighbor.start()
    wait_equal(lambda: neighbor.neighbor(border)["received"], HALF)

    border.more_config = rules(21, is_on_ibgp)
    border.reload()
    time.sleep(3)
    assert "6/1" not in str(neighbor.neighbor(border)["last_error"])
    wait_equal(lambda: set(neighbor.routes()), set(prefixes[:HALF]))
    neighbor.assert_never_reset(border)
