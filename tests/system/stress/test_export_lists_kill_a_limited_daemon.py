"""limits.md: a daemon near its memory limit stays alive, whatever its customers' rules are."""

import pytest

from harness import tables
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

CUSTOMERS, LIST_SIZE, ROUTES = 512, 1000, 200


def test_each_customer_has_a_long_prefix_list(network: Network) -> None:
    """An index of all the lists would take over 15 MiB."""
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    crowd = Crowd(network, kestrel)
    for number in range(CUSTOMERS):
        crowd.add("customer", export=f"policy{number}")
        refused = [tables.prefix(number % ROUTES),
                   *(f"2a01:{number:x}:{entry:x}::/48" for entry in range(1, LIST_SIZE))]
        kestrel.host.write(f"list{number}", "\n".join(refused))
        kestrel.more_config += (f'[prefix_list.list{number}]\nfile = "list{number}"\n'
                                f'[[policy.policy{number}]]\nif.prefix_list = "list{number}"\n'
                                'then = "reject"\n')

    def of_customers(key: str) -> set[object]:
        return {neighbor[key] for neighbor in kestrel.query("show", "neighbors")
                if neighbor["address"] != provider.address}
    start_with(kestrel, provider)
    crowd.connect(range(CUSTOMERS))
    wait_equal(lambda: of_customers("state"), {"established"})
    kestrel.leave_memory(4 << 20, before_margin=True)
    provider.send(tables.announcements(provider, range(ROUTES)))
    wait_equal(lambda: of_customers("advertised"), {ROUTES - 1})
