"""A neighbor that cannot stand some of our capabilities still gets a session."""

import socket
from collections.abc import Callable

import pytest

from harness import graceful, tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Connection, Speaker
from harness.waiting import wait_for

PRIVATE = 239
PREFIX = "192.0.2.0/24"
BASIC = {wire.MULTIPROTOCOL, wire.REFRESH, wire.FOUR_BYTE_AS}
STANDARD = BASIC | {wire.EXTENDED_MESSAGE, wire.ROLE, graceful.CAPABILITY}
CONCESSION = "leaving out our private capability"


def capabilities(connection: Connection) -> dict[int, bytes]:
    """Those of the OPEN that comes next, whole and by code."""
    rest = connection.expect(wire.OPEN)[12:]
    found: dict[int, bytes] = {}
    while rest:
        size = 2 + rest[1]
        found[rest[0]] = found.get(rest[0], b"") + rest[:size]
        rest = rest[size:]
    return found


def refuse(connection: Connection, refusal: bytes) -> None:
    connection.send(wire.message(wire.NOTIFICATION, refusal))
    connection.ending()


REFUSALS: dict[str, Callable[[bytes], bytes]] = {
    "named": lambda private: b"\2\7" + private,
    "named-second": lambda private: b"\2\7" + wire.capability(wire.ROLE, b"\4") + private,
    "named-by-code": lambda private: b"\2\7" + private[:1],
    "named-in-a-parameter": lambda private: b"\2\7" + wire.capability(2, private),
    "nothing-named": lambda _: b"\2\7",
    "malformed": lambda _: b"\2\0",
    "parameter": lambda _: b"\2\4",
}


@pytest.mark.parametrize("name", REFUSALS)
def test_the_open_after_a_refusal_lacks_only_the_private_capability(network: Network,
                                                                    name: str) -> None:
    kestrel = Kestrel(network, originate=[PREFIX])
    speaker = Speaker(network, 64501)
    kestrel.add_neighbor(speaker, "peer")
    listener = speaker.listen()
    kestrel.start()
    first = Connection(listener.accept()[0], speaker.host)
    offered = capabilities(first)
    first.send(speaker.open_message())
    refuse(first, REFUSALS[name](offered.pop(PRIVATE)))

    second = Connection(listener.accept()[0], speaker.host)
    assert capabilities(second) == offered
    second.send(speaker.open_message())
    speaker.establish(second)
    speaker.wait_route(PREFIX)
    assert CONCESSION in kestrel.neighbor(speaker)["last_error"]

    speaker.disconnect()
    assert capabilities(Connection(listener.accept()[0], speaker.host)) == offered


@pytest.mark.parametrize("refusal", [
    b"\2\7" + wire.capability(wire.FOUR_BYTE_AS, wire.u32(PRIVATE)), b"\2\7\1\xff", b"\2\2",
    b"\6\5"], ids=["another-capability", "truncated", "bad-as", "rejected"])
def test_a_refusal_of_something_else_changes_nothing(network: Network, refusal: bytes) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start()
    refuse(speaker.dial_until_greeted(kestrel), refusal)
    assert PRIVATE in capabilities(speaker.dial(kestrel))
    assert CONCESSION not in kestrel.log()


def test_a_neighbor_that_offers_the_capability_later_is_offered_it_again(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "peer")
    kestrel.start()
    first = speaker.dial(kestrel)
    private = capabilities(first)[PRIVATE]
    refuse(first, b"\2\7" + private)

    second = speaker.dial(kestrel)
    assert PRIVATE not in capabilities(second)
    speaker.capabilities += private
    second.send(speaker.open_message())
    second.expect(wire.KEEPALIVE)
    second.close()
    wait_for(lambda: bool(kestrel.neighbor(speaker)["state"] == "active"), "the attempt to end")

    assert PRIVATE in capabilities(speaker.dial(kestrel))


def dialled(network: Network, **keys: object) -> tuple[Speaker, socket.socket]:
    kestrel, speaker = Kestrel(network, originate=[PREFIX]), Speaker(network, 64501)
    kestrel.add_neighbor(speaker, "provider", **keys)
    listener = speaker.listen()
    kestrel.start()
    return speaker, listener


@pytest.mark.parametrize("refusal", [b"\2\0", b"\2\7" + wire.capability(wire.ROLE, b"\3")],
                         ids=["malformed", "named"])
def test_an_old_router_is_offered_fewer_until_it_accepts(network: Network, refusal: bytes) -> None:
    old, listener = dialled(network)
    for _ in range(5):
        connection = Connection(listener.accept()[0], old.host)
        if (offered := set(capabilities(connection))) <= BASIC:
            break
        refuse(connection, refusal)
        connection.close()
    assert offered == BASIC
    connection.send(old.open_message())
    old.establish(connection)
    old.wait_route(PREFIX)


@pytest.mark.parametrize("route_groups, offer", [(True, STANDARD | {PRIVATE}), (False, STANDARD)])
def test_a_neighbor_that_hangs_up_is_offered_what_the_file_says(
        network: Network, route_groups: bool, offer: set[int]) -> None:
    speaker, listener = dialled(network, route_groups=route_groups)
    for _ in range(5):
        connection = Connection(listener.accept()[0], speaker.host)
        assert set(capabilities(connection)) == offer
        connection.close()


def hang_up_until(known: set[int], speaker: Speaker, listener: socket.socket) -> Connection:
    for _ in range(8):
        connection = Connection(listener.accept()[0], speaker.host)
        if set(capabilities(connection)) == known:
            return connection
        connection.close()
    raise AssertionError("no OPEN had just those capabilities")


@pytest.mark.parametrize("known", [STANDARD, BASIC], ids=["standard", "basic"])
def test_a_neighbor_that_keeps_hanging_up_is_offered_fewer(
        network: Network, known: set[int]) -> None:
    old, listener = dialled(network)
    connection = hang_up_until(known, old, listener)
    connection.send(old.open_message())
    old.establish(connection)
    old.wait_route(PREFIX)


def test_a_neighbor_that_only_restarted_loses_no_capability(network: Network) -> None:
    speaker, listener = dialled(network)
    speaker.capabilities += wire.capability(wire.EXTENDED_MESSAGE, b"")
    connection = hang_up_until(BASIC, speaker, listener)
    connection.send(speaker.open_message())
    assert connection.expect(wire.NOTIFICATION)[:2] == b"\6\6"
    assert set(capabilities(Connection(listener.accept()[0], speaker.host))) == STANDARD | {PRIVATE}


def test_calls_that_are_closed_unread_shorten_no_open(network: Network) -> None:
    """OpenBGPD does that while it is idle, and punishes the Cease after a wrong guess (bug 588)."""
    speaker, listener = dialled(network)
    for count in range(6):
        with listener.accept()[0] as tcp:
            if count % 2:
                tcp.recv(1, socket.MSG_PEEK)
    for _ in range(4):  # so that three of those would make a guess
        connection = Connection(listener.accept()[0], speaker.host)
        assert set(capabilities(connection)) == STANDARD | {PRIVATE}
        connection.close()


def awaited(network: Network, offered: bytes = b"") -> tuple[Kestrel, Speaker]:
    kestrel = Kestrel(network)
    old = Speaker(network, 64501).attach(kestrel, "provider")
    old.capabilities += offered
    kestrel.start()
    return kestrel, old


def call_until_accepted(kestrel: Kestrel, old: Speaker, refusal: bytes | None, speaks_first: bool,
                        accepts: Callable[[dict[int, bytes]], bool]) -> dict[int, bytes]:
    """Calls a passive Kestrel until there is a session, and returns what that offered."""
    for _ in range(10):
        connection = old.dial(kestrel)
        ours = capabilities(connection)
        if speaks_first or accepts(ours):
            connection.send(old.open_message())
            answer = connection.receive()
            if accepts(ours) and answer and answer[0] == wire.KEEPALIVE:
                old.establish(connection)
                kestrel.wait_established(old)
                return ours
        if refusal and not accepts(ours):
            refuse(connection, refusal)
        connection.close()
        wait_for(lambda: bool(kestrel.neighbor(old)["state"] == "active"), "the attempt to end")
    raise AssertionError("no session")


RESTART = wire.capability(graceful.CAPABILITY, wire.u16(120))


@pytest.mark.parametrize("speaks_first", [False, True])
def test_a_neighbor_that_refuses_the_n_bit_keeps_graceful_restart(
        network: Network, speaks_first: bool) -> None:
    ours = call_until_accepted(*awaited(network, RESTART), b"\2\0", speaks_first,
                               lambda it: not it.get(graceful.CAPABILITY, RESTART)[2] & 0x40)
    assert graceful.CAPABILITY in ours


def test_a_neighbor_that_refuses_a_capability_of_its_own_gets_a_session(network: Network) -> None:
    assert set(call_until_accepted(*awaited(network, RESTART), b"\2\0", False,
                                   lambda it: graceful.CAPABILITY not in it)) == BASIC


@pytest.mark.parametrize("known", [STANDARD, BASIC], ids=["standard", "basic"])
def test_a_caller_that_keeps_hanging_up_is_offered_fewer(network: Network, known: set[int]) -> None:
    ours = call_until_accepted(*awaited(network), None, True, lambda it: set(it) <= known)
    assert set(ours) == known


def test_no_extended_message_is_sent_unless_we_offered_them(network: Network) -> None:
    kestrel = Kestrel(network, originate=[tables.prefix(n) for n in range(2000)])
    old = Speaker(network, 64501, extended_messages=True).attach(kestrel, "provider")
    old.largest_message = 4096  # a longer one fails the test
    kestrel.start()
    call_until_accepted(kestrel, old, b"\2\0", False, lambda it: set(it) <= BASIC)
    wait_for(lambda: len(old.routes()) == 2000 or old.faults, "the table")
    assert not old.faults
