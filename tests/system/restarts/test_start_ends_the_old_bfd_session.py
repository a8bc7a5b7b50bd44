"""Bug 867: a graceful start says farewell for the BFD session of the process that crashed."""

import socket
import struct

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE

ADMIN_DOWN = 0


def next_sender(listener: socket.socket, *, is_farewell: bool) -> int:
    """The discriminator of the next packet of that kind."""
    while True:
        _, flags, discriminator = struct.unpack_from("!BB2xI", listener.recv(64))
        if (flags >> 6 == ADMIN_DOWN) == is_farewell:
            return int(discriminator)


def test_the_farewell_names_the_old_session(network: Network) -> None:
    kestrel = Kestrel(network, graceful_restart=True, hold_time=90)
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    with peer.host.entered():
        listener = peer.host.cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    listener.bind((peer.address, 3784))
    listener.settimeout(PATIENCE)
    start_with(kestrel, peer)
    old = next_sender(listener, is_farewell=False)
    kestrel.kill()
    kestrel.start()
    assert next_sender(listener, is_farewell=True) == old
