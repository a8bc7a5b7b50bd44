"""Opening, refusing, colliding and ending, seen from the other end of the connection."""

import signal
import time
from collections.abc import Callable

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Connection, Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIX = "192.0.2.0/24"
KEEPALIVE = wire.message(wire.KEEPALIVE)


def opening(asn: int = 64501, hold_time: int = 90, identifier: str = "10.0.0.2",
            capabilities: bytes = b"", version: int = 4) -> bytes:
    return wire.open_message(asn, hold_time, identifier, capabilities, version)


def role(value: int) -> bytes:
    return wire.capability(wire.ROLE, bytes([value]))


REFUSALS = {
    "marker": (b"\0" + opening()[1:], (1, 1)),
    "too-short": (wire.MARKER + wire.u16(18) + b"\1", (1, 2)),
    "too-long": (wire.MARKER + wire.u16(4097) + b"\1" + bytes(4078), (1, 2)),
    "long-keepalive": (wire.message(wire.KEEPALIVE, b"x"), (1, 2)),
    "type": (wire.message(9), (1, 3)),
    "version": (opening(version=3), (2, 1)),
    "wrong-as": (opening(asn=64999), (2, 2)),
    "as-0": (opening(asn=0), (2, 2)),
    "identifier-0": (opening(identifier="0.0.0.0"), (2, 3)),
    "unknown-parameter": (wire.message(wire.OPEN, opening()[19:-1] + b"\2\7\0"), (2, 4)),
    "hold-time-0": (opening(hold_time=0), (2, 6)),
    "hold-time-2": (opening(hold_time=2), (2, 6)),
    "wrong-role": (opening(capabilities=role(0)), (2, 11)),
    "conflicting-roles": (opening(capabilities=role(3) + role(4)), (2, 11)),
    "keepalive-before-open": (KEEPALIVE, (5, 1)),
    "update-before-keepalive": (opening() + wire.update(), (5, 2)),
    "second-open": (opening() + KEEPALIVE + opening(), (5, 3)),
}


@pytest.mark.parametrize("name", REFUSALS)
def test_a_bad_start_gets_the_right_notification(network: Network, name: str) -> None:
    text, notification = REFUSALS[name]
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    kestrel.start()
    connection = speaker.dial_until_greeted(kestrel)
    connection.send(text)
    assert connection.ending() == notification
    assert kestrel.neighbor(speaker)["last_error"]


def test_messages_may_arrive_a_byte_at_a_time(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    kestrel.start()
    connection = speaker.dial_until_greeted(kestrel)
    for byte in speaker.open_message() + KEEPALIVE + speaker.announcement([PREFIX]):
        connection.send(bytes([byte]))
        time.sleep(0.001)
    speaker.establish(connection)
    wait_equal(kestrel.routes, {PREFIX: (64501,)})


def test_a_neighbor_without_capabilities_gets_ipv4_only(network: Network) -> None:
    kestrel = Kestrel(network, 70_000, originate=[PREFIX, "2001:db8::/32"])
    speaker = Speaker(network, 64501, four_byte=False).attach(kestrel, "customer")
    speaker.capabilities = b""
    start_with(kestrel, speaker)
    route = speaker.wait_route(PREFIX)
    assert (route.path, route.value(wire.AS4_PATH)) == ((wire.AS_TRANS,), wire.segments([70_000]))
    kestrel.wait_settled()
    assert list(kestrel.paths("advertised", speaker.address)) == [PREFIX]


def test_a_silent_neighbor_expires_and_its_routes_are_withdrawn(network: Network) -> None:
    kestrel = Kestrel(network)
    silent = Speaker(network, 64501, hold_time=3).attach(kestrel, "customer")
    listener = Speaker(network, 64502).attach(kestrel, "peer")
    start_with(kestrel, listener)
    connection = silent.dial_until_greeted(kestrel)
    connection.send(silent.open_message() + KEEPALIVE + silent.announcement([PREFIX]))
    listener.wait_route(PREFIX)

    assert connection.ending() == (4, 0)
    listener.wait_withdrawn(PREFIX)


def test_a_paused_daemon_reads_waiting_keepalives_before_judging(network: Network) -> None:
    kestrel = Kestrel(network, hold_time=3)
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, speaker)

    kestrel.process.send_signal(signal.SIGSTOP)
    time.sleep(4)  # past the hold time, while the speaker's keepalives pile up
    kestrel.process.send_signal(signal.SIGCONT)

    speaker.announce(PREFIX)
    wait_equal(kestrel.routes, {PREFIX: (64501,)})
    kestrel.assert_never_reset(speaker)


def dial_both_ways(network: Network, identifier: str,
                   hold_time: int) -> tuple[Kestrel, Speaker, list[Connection]]:
    """The connections are the one dialled by Kestrel, then the other. It has sent OPEN on both."""
    kestrel = Kestrel(network, originate=[PREFIX], hold_time=hold_time)
    speaker = Speaker(network, 64501)
    speaker.id = identifier
    kestrel.add_neighbor(speaker, "peer")
    listener = speaker.listen()
    kestrel.start()
    dialled_by_kestrel = Connection(listener.accept()[0], speaker.host)
    dialled_by_kestrel.expect(wire.OPEN)
    return kestrel, speaker, [dialled_by_kestrel, speaker.dial_until_greeted(kestrel)]


EITHER_IDENTIFIER = pytest.mark.parametrize(
    "identifier, winner", [("9.0.0.200", 0), ("200.0.0.0", 1)], ids=["lower", "higher"])


@pytest.mark.parametrize("first", [0, 1], ids=["outbound-first", "inbound-first"])
@EITHER_IDENTIFIER
def test_when_both_ends_dial_the_higher_identifiers_connection_survives(
        network: Network, identifier: str, winner: int, first: int) -> None:
    kestrel, speaker, connections = dial_both_ways(network, identifier, hold_time=90)

    connections[first].send(speaker.open_message())
    wait_equal(lambda: kestrel.neighbor(speaker)["state"], "openconfirm")
    if first != winner:
        time.sleep(2)  # a neighbor that stalls, for much less than the hold time
    connections[1 - first].send(speaker.open_message())

    assert connections[1 - winner].ending() == (6, 7)
    connections[1 - winner].close()
    speaker.establish(connections[winner])
    speaker.wait_route(PREFIX)
    kestrel.assert_never_reset(speaker)


@EITHER_IDENTIFIER
def test_a_connection_that_would_win_but_stays_silent_gives_way(
        network: Network, identifier: str, winner: int) -> None:
    kestrel, speaker, connections = dial_both_ways(network, identifier, hold_time=9)

    connections[1 - winner].send(speaker.open_message())

    connections[1 - winner].expect(wire.KEEPALIVE)
    speaker.establish(connections[1 - winner])
    assert connections[winner].ending() == (6, 7)
    speaker.wait_route(PREFIX)
    kestrel.assert_never_reset(speaker)


def test_a_second_connection_does_not_disturb_an_established_session(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, speaker)
    second = speaker.dial(kestrel)
    second.send(speaker.open_message())
    second.ending()
    speaker.announce(PREFIX)
    wait_equal(kestrel.routes, {PREFIX: (64501,)})
    kestrel.assert_never_reset(speaker)


def test_a_mesh_started_at_once_comes_up_with_one_connection_a_pair(network: Network) -> None:
    routers = [Kestrel(network, 64500 + n, originate=[f"192.0.{n}.0/24"], hold_time=90)
               for n in range(8)]
    for router in routers:
        for other in routers:
            if other is not router:
                router.add_neighbor(other, "peer")
    for router in routers:
        router.launch()

    def connections(router: Kestrel) -> Callable[[], int]:
        return lambda: len(router.host.run("ss", "-Ht", "state", "established").splitlines())

    for router in routers:
        wait_for(router.answers, "kestreld to answer")
        wait_equal(lambda: len(router.routes()), 8)
        wait_equal(connections(router), 7)


def test_redialling_never_gives_up_and_is_jittered(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501)
    kestrel.add_neighbor(speaker, "peer")
    listener = speaker.listen()
    kestrel.start()
    dialled = []
    for _ in range(7):
        with listener.accept()[0]:
            dialled.append(time.monotonic())  # before the close, from which the daemon waits
    gaps = [later - earlier for earlier, later in zip(dialled[1:], dialled[2:])]
    assert len({round(gap, 2) for gap in gaps}) > 1 and min(gaps) > 0.01, gaps


def test_a_stranger_is_turned_away(network: Network) -> None:
    kestrel = Kestrel(network, originate=[PREFIX])
    Speaker(network, 64501).attach(kestrel, "customer")
    stranger = Speaker(network, 64501)
    kestrel.start()
    assert stranger.dial(kestrel).receive() in (None, (wire.NOTIFICATION, b"\6\5"))
