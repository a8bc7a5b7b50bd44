"""SIGTERM moves traffic away before the sessions close."""

import signal

import pytest

from harness import tables, wire
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE, wait_equal, wait_for

OURS, CUSTOMERS = "192.0.2.0/24", "198.51.100.0/24"
GRACEFUL_SHUTDOWN = wire.u16(65535, 0)


def is_tagged(speaker: Speaker, prefix: str) -> bool:
    route = speaker.wait_route(prefix)
    return GRACEFUL_SHUTDOWN in (route.value(wire.COMMUNITIES) or b"")


def test_every_neighbor_is_drained_first_and_no_route_changes_its_path(network: Network) -> None:
    kestrel = Kestrel(network, originate=[OURS])
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    peer = Speaker(network, 64502).attach(kestrel, "peer")
    provider = Speaker(network, 64503).attach(kestrel, "provider")
    internal = Speaker(network, kestrel.asn).attach(kestrel, None)
    start_with(kestrel, customer, peer, provider, internal)
    customer.announce(CUSTOMERS, path=[64501, 1, 2])
    peer.announce(CUSTOMERS, path=[64502, 2])  # it would win if all preferences were equal
    wait_equal(provider.routes, {OURS: (64500,), CUSTOMERS: (64500, 64501, 1, 2)})

    kestrel.stop()

    for speaker in (customer, peer, provider, internal):
        assert speaker.wait_notification() == (6, 2)
        assert is_tagged(speaker, OURS)
    assert provider.routes() == {OURS: (64500,), CUSTOMERS: (64500, 64501, 1, 2)}
    assert is_tagged(provider, CUSTOMERS)
    assert internal.wait_route(CUSTOMERS).value(wire.LOCAL_PREF) == wire.u32(0)


def test_a_neighbor_moves_to_the_other_router_while_the_session_is_up(network: Network) -> None:
    first, second = (Kestrel(network, 64500, originate=[OURS]) for _ in range(2))
    provider = Kestrel(network, 64501)
    for router in (first, second):
        router.add_neighbor(provider, "provider")
        provider.add_neighbor(router, "customer")
    first.start()
    provider.start()
    wait_equal(provider.routes, {OURS: (64500,)})
    second.start()
    wait_equal(lambda: provider.neighbor(second)["received"], 1)

    def next_hop() -> str:
        return str(provider.query("show", "routes")[0]["next_hop"])
    assert next_hop() == first.address

    first.process.send_signal(signal.SIGTERM)
    wait_for(lambda: "draining" in first.log(), "the drain to begin")
    wait_equal(next_hop, second.address)
    assert first.process.wait(PATIENCE) == 0


@pytest.mark.heavy
def test_a_large_route_server_drains_its_first_and_its_last_client(network: Network) -> None:
    """The clients hold twelve million routes, and the last needs 5 s to read its share."""
    routes, members = range(40_000), 300
    kestrel = Kestrel(network)
    first = Speaker(network, 64501).attach(kestrel, "route-server-client")
    crowd = Crowd(network, kestrel)
    for _ in range(members):
        crowd.add("route-server-client")
    last = Speaker(network, 64502).attach(kestrel, "route-server-client")
    last.receive_buffer = 16384
    start_with(kestrel, first, last)
    crowd.connect(range(members))
    crowd.send(0, b"".join(crowd.update(0, routes[at:at + 4], 100_000 + at) for at in routes[::4]))
    for client in first, last:
        wait_equal(lambda: len(client.session.routes), len(routes))
    kestrel.wait_settled()
    last.bytes_per_second = 150_000

    kestrel.stop()

    for client in first, last:
        assert client.wait_notification() == (6, 2)
        assert all(is_tagged(client, tables.prefix(index)) for index in routes)


def test_a_second_signal_stops_at_once_and_still_tells_the_neighbors(network: Network) -> None:
    kestrel = Kestrel(network, originate=[OURS])
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, speaker)
    speaker.wait_route(OURS)

    kestrel.process.send_signal(signal.SIGTERM)
    wait_for(lambda: "draining" in kestrel.log(), "the drain to begin")
    kestrel.stop()

    assert speaker.wait_notification() == (6, 2)
    assert "cut short" in kestrel.log()


def test_a_daemon_that_draws_no_traffic_does_not_drain(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, speaker)
    kestrel.stop()
    assert speaker.wait_notification() == (6, 2)
    assert "draining" not in kestrel.log()
