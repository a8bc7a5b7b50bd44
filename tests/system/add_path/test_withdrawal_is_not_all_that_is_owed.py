"""An ADD-PATH neighbor loses a path, and one that it keeps must be sent again too.

Either its source replaces it before the kernel has taken the loss, or it needs a lower LOCAL_PREF
behind the new best path. The controls leave out the haste, the stall or the rule.
"""

import contextlib
import time

import pytest

from harness import tables, wire
from harness.add_path import RECEIVE, PathSpeaker, paths_at
from harness.border import PREFIX
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal

PREFIXES = [tables.prefix(index) for index in range(300)]


def two_providers(network: Network, is_client: bool) -> tuple[Kestrel, Speaker, Speaker, Speaker]:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n" if is_client else "[fib]\nmultipath = 4\n"
    first, second = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    reader = (PathSpeaker(network, 64500, kestrel, None, RECEIVE, reflector_client=True)
              if is_client else PathSpeaker(network, 64510, kestrel, "customer", RECEIVE))
    plain = Speaker(network, 64511).attach(kestrel, "customer")
    start_with(kestrel, first, second, reader, plain)
    for origin, prefix in enumerate(PREFIXES, 1000):
        first.announce(prefix, path=[first.asn, origin])
        second.announce(prefix, path=[second.asn, origin])
    wait_equal(lambda: len(reader.routes()), 2 * len(PREFIXES))
    time.sleep(2)
    return kestrel, first, second, reader


def check(kestrel: Kestrel, reader: Speaker) -> None:
    wait_equal(kestrel.routes, dict.fromkeys(PREFIXES, (64502, 8, 9)))
    wait_equal(lambda: sum([path[-3:] for path in paths_at(reader).get(prefix, [])]
                           != [(64502, 8, 9)] for prefix in PREFIXES), 0)


@pytest.mark.parametrize("is_client", [True, False], ids=["reflector", "customer"])
@pytest.mark.parametrize("gap", [0, 0.002, pytest.param(1, id="control")])
def test_two_changes_in_a_row(network: Network, gap: float, is_client: bool) -> None:
    kestrel, first, second, reader = two_providers(network, is_client)
    for at in range(0, len(PREFIXES), 30):
        first.withdraw(*PREFIXES[at:at + 30])
        time.sleep(gap)
        second.announce(*PREFIXES[at:at + 30], path=[64502, 8, 9])
        time.sleep(0.05)
    check(kestrel, reader)


@pytest.mark.parametrize("is_client", [True, False], ids=["reflector", "customer"])
@pytest.mark.parametrize("stalls", [True, pytest.param(False, id="control")])
def test_behind_a_stalled_kernel(network: Network, stalls: bool, is_client: bool) -> None:
    kestrel, first, second, reader = two_providers(network, is_client)
    with frozen_thread(kestrel.process.pid, "kernel") if stalls else contextlib.nullcontext():
        first.withdraw(*PREFIXES)
        time.sleep(0.3)
        second.announce(*PREFIXES, path=[64502, 8, 9])
        time.sleep(0.2)
    check(kestrel, reader)


@pytest.mark.parametrize("origin", [7, pytest.param(99, id="control")])
def test_spare_is_not_lowered_after_a_loss(network: Network, origin: int) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = f"[[policy.out]]\nif.origin_as = {origin}\nset_preference = 200\n"
    providers = [Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502, 64503)]
    client = PathSpeaker(network, 64500, kestrel, None, RECEIVE, reflector_client=True,
                         export="out")
    start_with(kestrel, *providers, client)
    for provider, last in zip(providers, (7, 8, 8)):
        provider.announce(PREFIX, path=[provider.asn, last])
    wait_equal(lambda: len(client.routes()), 3)
    kestrel.wait_settled()

    providers[0].withdraw(PREFIX)

    wait_equal(kestrel.routes, {PREFIX: (64502, 8)})
    wait_equal(lambda: {route.path[0]: wire.number(route.value(wire.LOCAL_PREF) or b"")
                        for route in client.session.routes.copy().values()},
               {64502: 100, 64503: 99})
