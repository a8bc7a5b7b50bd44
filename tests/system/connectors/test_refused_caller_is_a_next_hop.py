"""A caller of a range that is refused for its AS is no next hop for the range's AS."""

import time

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

OWN, FOREIGN = "11.0.0.0/24", "12.0.0.0/24"


def run(network: Network, calls: bool) -> None:
    server = Kestrel(network, 64500)
    member, stranger = Speaker(network, 64501), Speaker(network, 64999)
    other = Speaker(network, 64502).attach(server, "route-server-client")
    server.neighbors.append({"range": "10.0.0.0/24", "asn": 64501,
                             "relationship": "route-server-client"})
    start_with(server, other)
    member.connect(server)
    member.announce(FOREIGN, more={wire.NEXT_HOP: wire.packed(stranger.address)})
    member.announce(OWN)
    other.wait_route(OWN)
    assert set(other.routes()) == {OWN}

    if calls:
        connection = stranger.dial_until_greeted(server)
        connection.send(stranger.open_message())
        assert connection.ending() == wire.Notification(2, 2)
    time.sleep(3)
    assert set(other.routes()) == {OWN}


def test_refused_caller_is_a_next_hop(network: Network) -> None:
    run(network, calls=True)


def test_refused_caller_is_a_next_hop_control(network: Network) -> None:
    run(network, calls=False)
