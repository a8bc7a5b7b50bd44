"""With `send_backup`, a drained customer's routes still last for the first wait (bug 589)."""

import itertools
import time

import pytest

from harness import wire
from harness.control import start_kestrelctl
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import moment_when, wait_equal

PREFIX = "20.0.0.0/24"
WAIT = 8


def seconds_until_withdrawn(network: Network, kind: str, has_spares: bool,
                            path_length: int = 1) -> float:
    access, peering, transit = routers = [Kestrel(network) for _ in range(3)]
    if kind == "send_backup":
        for one, other in itertools.permutations(routers, 2):
            one.add_neighbor(other, None, send_backup=has_spares and access not in (one, other))
    else:
        routers.append(reflector := Kestrel(network))
        for client in routers[:3]:
            reflector.add_neighbor(client, None, reflector_client=True)
            client.add_neighbor(reflector, None, send_backup=has_spares)
    for router in routers:
        router.more_config = "[fib]\n"
    customer = Speaker(network, 64501).attach(access, "customer")
    peer = Speaker(network, 64502).attach(peering, "peer")
    provider = Speaker(network, 64503).attach(transit, "provider")
    attached: list[list[Speaker]] = [[customer], [peer], [provider], []]
    for router, speakers in zip(routers, attached):
        start_with(router, *speakers)
    customer.announce(PREFIX, path=[customer.asn] * path_length)
    peer.announce(PREFIX, path=(peer.asn, customer.asn))
    assert not provider.wait_route(PREFIX).value(wire.COMMUNITIES)
    time.sleep(5)

    began = time.monotonic()
    start_kestrelctl(access, "drain", customer.address, "--wait", str(WAIT))
    return moment_when(lambda: PREFIX not in provider.routes(), "the withdrawal") - began


@pytest.mark.parametrize("kind", ["send_backup", "reflector"])
def test_spare_route_cuts_a_drain_short(network: Network, kind: str) -> None:
    assert seconds_until_withdrawn(network, kind, True) > WAIT - 1


def test_a_spare_with_the_shorter_path(network: Network) -> None:
    assert seconds_until_withdrawn(network, "reflector", True, path_length=3) > WAIT - 1


@pytest.mark.parametrize("kind", ["send_backup", "reflector"])
def test_spare_route_cuts_a_drain_short_control(network: Network, kind: str) -> None:
    assert seconds_until_withdrawn(network, kind, False) > WAIT - 1


@pytest.mark.parametrize("has_spare", [
    pytest.param(True, id="trigger", marks=known_bug("bug 589, for a backup of another make")),
    pytest.param(False, id="control")])
def test_a_spare_of_another_make(network: Network, has_spare: bool) -> None:
    access, transit = Kestrel(network), Kestrel(network)
    access.add_neighbor(transit, None)
    transit.add_neighbor(access, None)
    customer = Speaker(network, 64501).attach(access, "customer")
    provider = Speaker(network, 64503).attach(transit, "provider")
    peering = Speaker(network, 64500).attach(transit, None)
    start_with(access, customer)
    start_with(transit, provider, peering)
    customer.announce(PREFIX)
    provider.wait_route(PREFIX)
    if has_spare:
        peering.announce(PREFIX, path=(64502, customer.asn))
        wait_equal(lambda: transit.neighbor(peering)["accepted"], 1)

    began = time.monotonic()
    start_kestrelctl(access, "drain", customer.address, "--wait", str(WAIT))
    seconds = moment_when(lambda: PREFIX not in provider.routes(), "the withdrawal") - began
    with symptom():
        assert seconds > WAIT - 1
