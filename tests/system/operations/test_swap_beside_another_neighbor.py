"""A reload moves the tag that lets prefixes out to the provider from one list to another as long,
and adds a community to all of the customer's routes. A further customer just listens.
"""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

POLICY = """
[prefix_list.transit]
file = ["transit.txt"]

[[policy.tag]]
if.prefix_list = "transit"
add_communities = ["64500:1"]

[[policy.tagged]]
unless.community = "64500:1"
then = "reject"
"""


@pytest.mark.parametrize("count", [2000, 20_000])
@pytest.mark.parametrize("listeners", [0, 1], ids=["control", "with_a_listener"])
def test_the_session_stays(network: Network, listeners: int, count: int) -> None:
    # Some listed prefixes stay. The new ones came before the old ones.
    staying = [tables.prefix(index) for index in range(0, 3 * count, 5)]
    new, old = (staying + [tables.prefix(index) for index in range(at, at + count) if index % 5]
                for at in (0, 2 * count))
    kestrel, provider = Kestrel(network), Kestrel(network, 64502)
    customer = Speaker(network, 64501).attach(kestrel, "customer", **{"import": "tag"})
    others = [Speaker(network, 64503).attach(kestrel, "customer") for _ in range(listeners)]
    kestrel.add_neighbor(provider, "provider", export="tagged")
    provider.add_neighbor(kestrel, "customer", max_prefixes=len(old) * 5 // 4)  # 25% to spare
    kestrel.more_config = POLICY
    kestrel.host.write("transit.txt", "\n".join(old))
    start_with(kestrel, customer, *others)
    customer.send(tables.announcements(customer, range(3 * count)))
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 3 * count)
    provider.start()
    wait_equal(lambda: set(provider.routes()), set(old))
    time.sleep(2)

    kestrel.host.write("transit.txt", "\n".join(new))
    kestrel.more_config += '[[policy.tag]]\nadd_communities = ["64500:3001"]\n'
    kestrel.reload()
    time.sleep(1.5)
    assert provider.neighbor(kestrel)["flaps"] == 0, provider.log()
    assert set(provider.routes()) == set(new)
