"""New import rules for which there is no room are refused, and cost no session."""

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES = range(120_000)
MIB = 1 << 20
RULES = """
[prefix_list.odd]
file = 'odd.txt'
[[policy.prefer]]
set_preference = 150
[[policy.rewrite]]
set_med = 5
add_communities = ['1:1', '1:2', '1:3', '1:4']
[[policy.split]]
if.prefix_list = 'odd'
set_med = 5
"""


@pytest.mark.parametrize("policy, room, fits", [
    ("rewrite", MIB, False), ("split", MIB, False),
    ("prefer", MIB, True), ("rewrite", 40 * MIB, True), ("split", 80 * MIB, True)])
def test_new_import_rules(network: Network, policy: str, room: int, fits: bool) -> None:
    kestrel = Kestrel(network, hold_time=90)
    kestrel.more_config = RULES
    kestrel.host.write("odd.txt", "\n".join(map(tables.prefix, ROUTES[1::2])))
    providers = [Speaker(network, 64501 + n).attach(kestrel, "provider") for n in range(6)]
    start_with(kestrel, *providers)
    for provider in providers:
        provider.send(tables.announcements(provider, ROUTES, 2))
        wait_equal(lambda: kestrel.neighbor(provider)["received"], len(ROUTES))
    kestrel.leave_memory(room, before_margin=True)

    for neighbor in kestrel.neighbors:
        neighbor["import"] = policy
    kestrel.write_config()
    error = kestrel.attempt("reload").stderr
    kestrel.wait_settled()

    assert "(6/8)" not in kestrel.log()
    assert not error if fits else "not enough memory" in error, error
