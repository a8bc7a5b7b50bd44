"""An AS with one reflector settles, also if a border router has two providers, one with MEDs."""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

PREFIX = "192.0.2.0/24"
MED = 4


@pytest.mark.parametrize("meds", [
    pytest.param((20, 10), id="trigger"),
    pytest.param((10, 10), id="control")])
def test_one_reflector_settles(network: Network, meds: tuple[int, int]) -> None:
    """Provider X is on both border routers, and provider Y on the first."""
    one, other = sorted((Kestrel(network) for _ in range(2)), key=lambda r: wire.packed(r.id))
    reflector = Kestrel(network)
    for border in (one, other):
        reflector.add_neighbor(border, None, reflector_client=True)
        border.add_neighbor(reflector, None)
    near_x, y = sorted((Speaker(network, 64501) for _ in range(2)),
                       key=lambda r: wire.packed(r.id))
    y.asn, y.capabilities = 64502, Speaker(network, 64502).capabilities
    far_x = Speaker(network, 64501).attach(other, "provider")
    customer = Speaker(network, 64510).attach(one, "customer")
    start_with(one, near_x.attach(one, "provider"), y.attach(one, "provider"), customer)
    start_with(other, far_x)
    reflector.start()
    reflector.wait_established(one, other)

    near_x.announce(PREFIX, path=[64501, 64999], more={MED: wire.u32(meds[0])})
    y.announce(PREFIX, path=[64502, 64999])
    far_x.announce(PREFIX, path=[64501, 64999], more={MED: wire.u32(meds[1])})
    customer.wait_route(PREFIX)
    time.sleep(10)  # many times the twelve rounds that end it between two reflectors
    before, worked = len(customer.session.updates), reflector.cpu_seconds()
    time.sleep(3)
    count = len(customer.session.updates) - before
    print(f"{before} UPDATEs in 10 s, {count} in the next 3 s; the reflector used",
          f"{reflector.cpu_seconds() - worked:.2f} s of processor in those")
    reflector.assert_never_reset(one, other)
    assert count == 0
