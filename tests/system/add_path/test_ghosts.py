"""A reflector keeps a path from its ADD-PATH clients if a router on its way has just withdrawn it.

That must cost no client a working route.
"""

import signal
import time

import pytest

from harness import wire
from harness.add_path import RECEIVE, PathSpeaker, paths_at, withdrawn_from
from harness.border import PREFIX
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIXES = [f"20.{n >> 8}.{n & 255}.0/24" for n in range(20000)]


@pytest.mark.parametrize("is_originator", [True, False])
def test_a_ghost_is_withheld_until_it_has_lasted(network: Network, is_originator: bool) -> None:
    kestrel = Kestrel(network)
    near, far, with_own, leaf = (
        PathSpeaker(network, 64500, kestrel, None, mode, reflector_client=True)
        for mode in (0, 0, RECEIVE, RECEIVE))
    start_with(kestrel, near, far, with_own, leaf)

    def reflect(speaker: Speaker, originator: str, *clusters: str) -> None:
        speaker.announce(PREFIX, path=[7], more={
            wire.NEXT_HOP: wire.packed(near.address), wire.ORIGINATOR_ID: wire.packed(originator),
            wire.CLUSTER_LIST: b"".join(map(wire.packed, clusters))})

    if is_originator:
        near.announce(PREFIX, path=[7])
        reflect(far, near.id, "2.2.2.2")
    else:
        reflect(near, "9.9.9.9", "1.1.1.1")
        reflect(far, "9.9.9.9", "2.2.2.2", "1.1.1.1")
    with_own.announce(PREFIX, path=[8, 9, 7], more={
        wire.ORIGINATOR_ID: wire.packed("8.8.8.8"), wire.CLUSTER_LIST: wire.packed("3.3.3.3")})
    wait_equal(lambda: [kestrel.neighbor(it)["received"] for it in (near, far, with_own)], [1] * 3)
    kestrel.wait_settled()
    wait_equal(lambda: paths_at(with_own), {PREFIX: [(7,)]})
    wait_equal(lambda: paths_at(leaf), {PREFIX: [(7,), (8, 9, 7)]})

    near.withdraw(PREFIX)
    wait_equal(lambda: withdrawn_from(with_own), [PREFIX + "#1"])
    wait_equal(lambda: paths_at(with_own), {PREFIX: [(7,)]})
    wait_equal(lambda: paths_at(leaf), {PREFIX: [(7,), (8, 9, 7)]})
    assert withdrawn_from(leaf) == []  # it reflects nothing, so it can close no circle


def announce(speaker: Speaker, *path: int) -> None:
    for first in range(0, len(PREFIXES), 500):
        speaker.announce(*PREFIXES[first:first + 500], path=(*path, 1000 + first))


@pytest.mark.parametrize("event", ["withdrawal", "session"])
def test_routes_with_a_backup_stay_behind_mutual_reflectors(network: Network, event: str) -> None:
    """The better of two exits withdraws, and one reflector is late. Or a dual-stack exit loses one
    of its four sessions."""
    one, other, client, edge = (Kestrel(network) for _ in range(4))
    one.add_neighbor(other, None, reflector_client=True)
    other.add_neighbor(one, None, reflector_client=True)
    one.add_neighbor(client, None, reflector_client=True, add_path="send")
    client.add_neighbor(one, None, add_path="receive")
    for reflector in one, other:
        for family in "ipv4", "ipv6":
            reflector.add_neighbor(edge, None, reflector_client=True, families=[family],
                                   address=getattr(edge.host, family))
            edge.add_neighbor(reflector, None, families=[family],
                              address=getattr(reflector.host, family))
    provider = Speaker(network, 64501).attach(edge, "provider")
    customer = Speaker(network, 64502).attach(client, "customer")
    second_exit = Speaker(network, 64500).attach(one, None, reflector_client=True)
    plain_client = Speaker(network, 64500).attach(one, None, reflector_client=True,
                                                  send_backup=True)
    witness = plain_client if event == "withdrawal" else customer
    start_with(one, second_exit, plain_client)
    start_with(other)
    start_with(edge, provider)
    start_with(client, customer)
    wait_equal(lambda: [it.summary()["established"] for it in (one, other)], [6, 3])
    announce(provider, provider.asn)
    if event == "withdrawal":
        announce(second_exit, 64503, 64504)
    wait_equal(lambda: len(customer.routes()), len(PREFIXES))
    time.sleep(5)
    before = len(withdrawn_from(witness))
    if event == "withdrawal":
        other.process.send_signal(signal.SIGSTOP)
        for first in range(0, len(PREFIXES), 500):
            provider.withdraw(*PREFIXES[first:first + 500])
        time.sleep(0.3)
        other.process.send_signal(signal.SIGCONT)
    else:
        edge.ctl("disable", one.host.ipv4)
    time.sleep(6)
    wait_equal(lambda: len(customer.routes()), len(PREFIXES))
    assert len(withdrawn_from(witness)) == before


@pytest.mark.parametrize("are_clients", [False, True])
def test_a_drained_session_makes_no_ghost_for_a_leaf(network: Network, are_clients: bool) -> None:
    """The drain replaces the route at one reflector, and the copy by the other still works."""
    one, other, client, border = (Kestrel(network) for _ in range(4))
    one.add_neighbor(other, None, reflector_client=are_clients)
    other.add_neighbor(one, None, reflector_client=are_clients)
    one.add_neighbor(client, None, reflector_client=True, add_path="both")
    client.add_neighbor(one, None, add_path="both")
    for reflector in one, other:
        reflector.add_neighbor(border, None, reflector_client=True)
        border.add_neighbor(reflector, None)
    customer = Speaker(network, 64501).attach(border, "customer")
    provider = Speaker(network, 64502).attach(client, "provider")
    peer = Speaker(network, 64503).attach(client, "peer")
    start_with(one)
    start_with(other)
    start_with(border, customer)
    start_with(client, provider, peer)
    wait_equal(lambda: [it.summary()["established"] for it in (one, other)], [3, 2])
    customer.announce(PREFIX)
    provider.wait_route(PREFIX)
    peer.announce(PREFIX, path=[peer.asn, customer.asn])
    time.sleep(4)

    border.ctl("drain", one.address, "--keep", "--wait", "0")
    seconds_without = 0.0
    for _ in range(200):
        time.sleep(0.05)
        seconds_without += 0.05 * (PREFIX not in provider.routes())
    assert seconds_without < 3


def test_ghost_with_a_like_exit_is_sent_in_the_end(network: Network) -> None:
    kestrel = Kestrel(network)
    border, one, other, client = (
        PathSpeaker(network, 64500, kestrel, None, mode, reflector_client=True)
        for mode in (0, 0, 0, RECEIVE))
    start_with(kestrel, border, one, other, client)

    def reflect(speaker: Speaker, originator: str, origin: int) -> None:
        speaker.announce(PREFIX, path=[7, origin], more={
            wire.NEXT_HOP: wire.packed("10.0.0.200"), wire.ORIGINATOR_ID: wire.packed(originator),
            wire.CLUSTER_LIST: wire.packed(speaker.id)})

    client.announce("198.51.100.0/24", more={wire.CLUSTER_LIST: wire.packed(client.id)})
    border.announce(PREFIX, path=[7, 8, 8])
    reflect(other, "99.9.9.9", 9)
    wait_equal(lambda: len(client.routes()), 2)
    border.withdraw(PREFIX)
    time.sleep(0.5)
    reflect(one, border.id, 8)

    wait_equal(lambda: kestrel.routes()[PREFIX], (7, 8))
    wait_for(lambda: (7, 8) in paths_at(client)[PREFIX], "the best route at the client", 20)
