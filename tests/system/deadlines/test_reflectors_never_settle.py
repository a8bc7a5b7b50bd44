"""An AS with two reflectors settles, also if a neighboring AS sends MEDs on two links."""

import itertools
import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

pytestmark = pytest.mark.heavy

PREFIX = "192.0.2.0/24"
MED = 4


def updates_a_minute_later(network: Network, meds: tuple[int, int], reflects: bool) -> int:
    """Provider X is on the first and the third border router, and provider Y on the second."""
    borders = sorted((Kestrel(network, 64500) for _ in range(3)), key=lambda r: wire.packed(r.id))
    left, right = Kestrel(network, 64500), Kestrel(network, 64500)
    routers = [*borders, left, right]
    if reflects:
        for reflector, client in zip((left, left, right), borders):
            reflector.add_neighbor(client, None, reflector_client=True)
            client.add_neighbor(reflector, None)
    for one, other in itertools.permutations((left, right) if reflects else routers, 2):
        one.add_neighbor(other, None)
    providers = [Speaker(network, asn).attach(border, "provider")
                 for asn, border in zip((64501, 64502, 64501), borders)]
    customer = Speaker(network, 64510).attach(left, "customer")
    for border, provider in zip(borders, providers):
        start_with(border, provider)
    right.start()
    start_with(left, customer)
    left.wait_established(right, *borders[:2])
    right.wait_established(borders[2])

    providers[0].announce(PREFIX, path=[64501, 64999], more={MED: wire.u32(meds[0])})
    providers[1].announce(PREFIX, path=[64502, 64999])
    providers[2].announce(PREFIX, path=[64501, 64999], more={MED: wire.u32(meds[1])})
    customer.wait_route(PREFIX)
    time.sleep(61)
    before, worked = len(customer.session.updates), left.cpu_seconds()
    time.sleep(5)
    count = len(customer.session.updates) - before
    print(f"{before} UPDATEs in the first 61 s, and {count} in the next 5 s;",
          f"a reflector used {left.cpu_seconds() - worked:.2f} s of processor in those")
    left.assert_never_reset(right, customer)
    return count


def test_reflectors_never_settle(network: Network) -> None:
    assert updates_a_minute_later(network, (20, 10), reflects=True) == 0


def test_control_equal_meds(network: Network) -> None:
    assert updates_a_minute_later(network, (10, 10), reflects=True) == 0


def test_control_full_mesh(network: Network) -> None:
    assert updates_a_minute_later(network, (20, 10), reflects=False) == 0
