"""A swap that is made by changing communities must not trip the neighbor's limit."""

import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

RULE = '[[policy.out]]\nif.community = "64500:1"\nthen = "reject"'
NOT_TO_PROVIDER = {wire.COMMUNITIES: wire.u16(64500, 1)}


def swap(network: Network, who: str, make: str, count: int, tagged: str) -> None:
    """`who` is "customer", or the community that keeps our own prefixes from the provider.
    `tagged` says which prefixes exist, with that community, while the provider may not have them.
    """
    old, new = ([tables.prefix(index) for index in range(start, start + count)]
                for start in (0, count))
    kestrel = Kestrel(network, originate_file="own.txt")
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    rules = {} if who == "no-export" else {"export": "out"}
    kestrel.more_config = RULE * bool(rules)
    provider: Speaker | Kestrel
    if make == "kestrel":
        provider = Kestrel(network, 64502)
        kestrel.add_neighbor(provider, "provider", **rules)
        provider.add_neighbor(kestrel, "customer", max_prefixes=count)
        provider.start()
    else:
        provider = Speaker(network, 64502).attach(kestrel, "provider", **rules)

    def offer(shown: list[str], hidden: list[str], gone: list[str]) -> None:
        if who != "customer":
            kestrel.host.write("own.txt", "\n".join(shown + [f"{it} {who}" for it in hidden]))
            kestrel.reload()
            return
        customer.send(b"".join([  # the old ones are taken back first
            *(wire.withdrawal([it]) for it in gone),
            *(customer.announcement([it], more=NOT_TO_PROVIDER) for it in hidden),
            *(customer.announcement([it]) for it in shown)]))

    kestrel.host.write("own.txt", "")
    start_with(kestrel, customer, *([provider] if isinstance(provider, Speaker) else []))
    offer(old, new if "new" in tagged else [], [])
    wait_equal(lambda: set(provider.routes()), set(old))
    kestrel.wait_settled()
    time.sleep(0.5)
    offer(new, old, []) if "old" in tagged else offer(new, [], old)
    wait_equal(lambda: set(provider.routes()), set(new))
    if isinstance(provider, Speaker):
        assert provider.most_held() == count
    else:
        assert [line for line in provider.log().splitlines() if "limit" in line] == []


CASES = pytest.mark.parametrize(("who", "make", "count", "tagged"), [
    ("customer", "other", 10, "old new"), ("64500:1", "other", 10, "old new"),
    ("64500:1", "kestrel", 10_000, "old new"), ("no-export", "kestrel", 10_000, "old new"),
    ("no-export", "kestrel", 10_000, "new")])


@CASES
def test_swap_by_community(network: Network, who: str, make: str, count: int, tagged: str) -> None:
    swap(network, who, make, count, tagged)


@CASES
def test_swap_by_community_control(network: Network, who: str, make: str, count: int,
                                   tagged: str) -> None:
    swap(network, who, make, count, "")
