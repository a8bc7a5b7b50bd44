"""A neighbor that cannot stand our private capability still gets a session."""

from collections.abc import Callable

import pytest

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Connection, Speaker
from harness.waiting import wait_for

PRIVATE = 239
PREFIX = "192.0.2.0/24"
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
