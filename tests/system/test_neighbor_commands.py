"""drain, disable, enable, reset and refresh."""

from harness import wire
from harness.control import RawClient, failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

OWN, SHARED, ONLY = "192.0.2.0/24", "1.0.0.0/16", "2.0.0.0/16"
GRACEFUL_SHUTDOWN = wire.u16(65535, 0)


def two_providers(network: Network) -> tuple[Kestrel, Speaker]:
    kestrel = Kestrel(network, originate=[OWN])
    near = Speaker(network, 64501).attach(kestrel, "provider", name="near")
    far = Speaker(network, 64502).attach(kestrel, "provider", name="far")
    start_with(kestrel, near, far)
    near.announce(SHARED, ONLY)
    far.announce(SHARED, path=[64502, 7])
    wait_equal(lambda: [n["received"] for n in kestrel.query("show", "neighbors")], [2, 1])
    near.wait_route(OWN)
    return kestrel, near


def test_drain_moves_traffic_both_ways_before_closing(network: Network) -> None:
    kestrel, near = two_providers(network)
    assert kestrel.query("drain", "near", "--wait", "0.1", "--message", "back at 5") == [
        {"name": "near", "result": "draining"}, {"prefix": ONLY}, {"no_other_route": 1},
        {"name": "near", "result": "disabled"}]
    assert near.wait_notification() == (6, 2)
    assert near.session.notification_data == b"\x09back at 5"
    assert near.session.routes[OWN].value(wire.COMMUNITIES) == GRACEFUL_SHUTDOWN
    assert kestrel.routes() == {OWN: (), SHARED: (64502, 7)}

    kestrel.reload()
    assert near.dial(kestrel).ending() in (None, (6, 5)) and not kestrel.neighbor(near)["enabled"]
    kestrel.ctl("enable", "near")
    near.connect(kestrel)
    assert near.wait_route(OWN).value(wire.COMMUNITIES) is None


def test_a_drain_can_be_kept_open_and_called_off(network: Network) -> None:
    kestrel, near = two_providers(network)
    kestrel.ctl("drain", "near", "--keep", "--wait", "0")
    assert kestrel.routes() == {OWN: (), SHARED: (64502, 7), ONLY: (64501,)}
    wait_equal(lambda: near.session.routes[OWN].value(wire.COMMUNITIES), GRACEFUL_SHUTDOWN)
    kestrel.ctl("enable", "near")
    wait_equal(kestrel.routes, {OWN: (), SHARED: (64501,), ONLY: (64501,)})
    wait_equal(lambda: near.session.routes[OWN].value(wire.COMMUNITIES), None)

    drain = RawClient.asking(kestrel, "drain", "near", "--wait", "600")
    assert next(drain.records())["result"] == "draining"
    kestrel.ctl("enable", "near")
    assert "called off" in drain.refusal()
    kestrel.assert_never_reset(near)

    drain = RawClient.asking(kestrel, "drain", "near", "--wait", "600")
    next(drain.records())
    del kestrel.neighbors[0]
    kestrel.reload()
    assert "removed" in drain.refusal()


def test_reset_and_disable_tell_the_neighbor_why(network: Network) -> None:
    kestrel, near = two_providers(network)
    kestrel.ctl("reset", near.address, "--message", "sorry")
    assert (near.wait_notification(), near.session.notification_data) == ((6, 4), b"\x05sorry")
    near.connect(kestrel)
    kestrel.ctl("wait", "established", "near")
    kestrel.ctl("disable", "near")
    assert near.wait_notification() == (6, 2)
    assert "disabled" in failure(kestrel, "reset", "near")
    assert "not established" in failure(kestrel, "refresh", "near")


def test_refresh_works_in_both_directions(network: Network) -> None:
    kestrel, near = two_providers(network)
    kestrel.ctl("refresh", "near", "--out")
    wait_equal(lambda: sum(OWN in update.announced for update in near.session.updates), 2)

    kestrel.ctl("reset", "near")
    connection = near.dial_until_greeted(kestrel)
    connection.send(near.open_message() + wire.message(wire.KEEPALIVE))
    kestrel.ctl("wait", "established", "near")
    kestrel.ctl("refresh", "near")
    requests = (body for kind, body in iter(connection.receive, None) if kind == wire.ROUTE_REFRESH)
    assert [next(requests), next(requests)] == [wire.u16(1, 1), wire.u16(2, 1)]
