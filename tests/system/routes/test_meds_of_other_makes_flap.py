"""MEDs that enter at BIRD borders can oscillate behind a Kestrel reflector (RFC 3345, bug 156).

Provider X sends MED 20 to `one` and MED 10 to `other`. Provider Y is on `one`.
"""

import time

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.router import Router
from harness.speaker import Speaker, start_with
from harness.waiting import wait_for

PREFIX = "192.0.2.0/24"


def start_border(border: Router, reflector: Kestrel, providers: list[Speaker], rule: str) -> None:
    options = f"direct; deterministic med on; {QUICK_RETRIES}"
    neighbors: list[Router] = [reflector, *providers]
    start_bird(border.host, bird_config(border.host, "".join(
        bird_session(border.asn, it.address, it.asn, options,
                     ipv4=f"import filter {{ {rule} accept; }}; export all; next hop self;")
        for it in neighbors)))
    reflector.wait_established(border)
    for provider in providers:
        provider.connect(border)


def assert_rest(reflector: Kestrel, one: Router, near_x: Speaker, y: Speaker,
                far_x: Speaker) -> None:
    near_x.announce(PREFIX, more={wire.MED: wire.u32(20)})
    y.announce(PREFIX)
    far_x.announce(PREFIX, more={wire.MED: wire.u32(10)})
    wait_for(reflector.routes, "the route")

    deadline = time.monotonic() + 60  # promise 3
    while True:
        before = reflector.neighbor(one)["updates_received"]
        time.sleep(12)
        if reflector.neighbor(one)["updates_received"] == before:
            return
        with symptom():
            assert time.monotonic() < deadline


@pytest.mark.parametrize("rule", [
    pytest.param("", id="trigger", marks=known_bug("bug 156, at borders of other makes")),
    pytest.param("bgp_med = 0;", id="control")])
def test_bird_borders_settle(network: Network, rule: str) -> None:
    one, other, reflector = Router(network, 64500), Router(network, 64500), Kestrel(network)
    near_x, y, far_x = (Speaker(network, asn) for asn in (64501, 64502, 64501))
    for border in (one, other):
        reflector.add_neighbor(border, None, reflector_client=True)
    reflector.start()
    start_border(one, reflector, [near_x, y], rule)
    start_border(other, reflector, [far_x], rule)
    assert_rest(reflector, one, near_x, y, far_x)


@pytest.mark.parametrize("med", [
    pytest.param("standard", marks=known_bug("bug 156, if the reflector is upgraded first")),
    "behind-reflectors"])
def test_kestrel_borders_settle(network: Network, med: str) -> None:
    """With "standard", a border acts as the last release does behind an upgraded reflector."""
    one, other, reflector = Kestrel(network, med=med), Kestrel(network, med=med), Kestrel(network)
    near_x, y, far_x = (Speaker(network, asn) for asn in (64501, 64502, 64501))
    for border, providers in ((one, [near_x, y]), (other, [far_x])):
        reflector.add_neighbor(border, None, reflector_client=True)
        border.add_neighbor(reflector, None)
        start_with(border, *(it.attach(border, "provider") for it in providers))
    reflector.start()
    reflector.wait_established(one, other)
    assert_rest(reflector, one, near_x, y, far_x)
