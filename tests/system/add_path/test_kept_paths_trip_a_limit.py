"""A reload that swaps providers keeps an ADD-PATH neighbor within its limit (bug 853).

The neighbor holds 15,000 paths before and after, and allows 16,500. One half of the table goes from
two paths to one, and the other half from one to two. The control makes the two changes apart.
"""

from collections.abc import Sequence

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

HALF = 5_000
BLOCKS = (20, 21)


def preferring_the_third_provider_for(blocks: Sequence[int]) -> str:
    return "[fib]\nmultipath = 2\n[[policy.third]]\nset_preference = 90\n" + "".join(
        f'[[policy.third]]\nif.prefix = "{block}.0.0.0/8 le 24"\nset_preference = 110\n'
        for block in blocks)


def assert_session_survives(network: Network, steps: Sequence[Sequence[int]]) -> None:
    border, inner = Kestrel(network), Kestrel(network)
    border.more_config = preferring_the_third_provider_for([20])
    providers = [Speaker(network, asn).attach(border, "provider") for asn in (64501, 64502, 64503)]
    border.neighbors[-1]["import"] = "third"
    customer = Speaker(network, 64510).attach(border, "customer")
    border.add_neighbor(inner, None, add_path="send")
    inner.add_neighbor(border, None, add_path="receive", max_prefixes=3 * HALF * 11 // 10)
    start_with(border, *providers, customer)
    prefixes = [f"{block}.{number // 256}.{number % 256}.0/24"
                for block in BLOCKS for number in range(HALF)]
    for provider in providers:
        for first in range(0, len(prefixes), 20):
            provider.announce(*prefixes[first:first + 20], path=(provider.asn, 1000 + first))
        end_table(provider)
        wait_equal(lambda: border.neighbor(provider)["accepted"], len(prefixes))
    end_table(customer)
    border.wait_settled()
    inner.start()
    wait_equal(lambda: inner.neighbor(border)["received"], 3 * HALF)

    for blocks in steps:
        border.more_config = preferring_the_third_provider_for(blocks)
        border.reload()
        border.wait_settled()
        inner.wait_settled()
        assert "6/1" not in str(inner.neighbor(border)["last_error"])
    inner.assert_never_reset(border)


def test_kept_paths_trip_a_limit(network: Network) -> None:
    assert_session_survives(network, [[21], [20]])


def test_kept_paths_trip_a_limit_control(network: Network) -> None:
    assert_session_survives(network, [[20, 21], [21], [20, 21], [20]])
