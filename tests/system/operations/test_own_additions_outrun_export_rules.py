"""One reload stops exporting a customer's 900 routes to a provider, and adds 900 own prefixes.

The provider is owed 900 before and after, and allows 1,300. It must keep its session.
The router's other own prefixes are no-export, and only make the list longer.
"""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import LimitedBird
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

SIZE = 900
NEW = [tables.prefix(30000 + i) for i in range(SIZE)]
RULE = '[[policy.out]]\nif.path_contains = {}\nthen = "reject"\n'


def swap(network: Network, listed: int, in_one_reload: bool) -> None:
    router = Kestrel(network, 100, originate_file="own.txt")
    provider = LimitedBird(network, 204)
    router.add_neighbor(provider, "provider", export="out")
    customer = Speaker(network, 300).attach(router, "customer")
    others = "".join(f"{tables.prefix(100_000 + i)} no-export\n" for i in range(listed))
    router.host.write("own.txt", others)
    router.more_config = RULE.format(174)
    start_with(router, customer)
    provider.start(router)
    customer.send(tables.announcements(customer, range(SIZE), 10))
    wait_equal(lambda: len(provider.routes()), SIZE)
    router.wait_settled()

    router.more_config = RULE.format(300)
    if not in_one_reload:
        router.reload()
        router.wait_settled()
    router.host.write("own.txt", others + "\n".join(NEW) + "\n")
    router.reload()
    wait_for(lambda: router.neighbor(provider)["state"] != "established"
             or set(provider.routes()) == set(NEW), "the swap")
    time.sleep(0.3)
    seen = router.neighbor(provider)
    router.kill()
    assert (seen["state"], seen["established_count"]) == ("established", 1), seen["last_error"]


@pytest.mark.parametrize("listed", [30_000, 200_000])
def test_long_list(network: Network, listed: int) -> None:
    swap(network, listed, True)


def test_short_list(network: Network) -> None:
    swap(network, 0, True)


@pytest.mark.parametrize("listed", [0, 30_000])
def test_control_two_reloads(network: Network, listed: int) -> None:
    swap(network, listed, False)
