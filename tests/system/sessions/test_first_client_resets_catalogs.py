"""The reload that gives a router its first route-server client ends no other session."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker


@pytest.mark.xfail(reason="bug 42: a session cannot stop using catalogs")
def test_first_client_resets_catalogs(network: Network) -> None:
    server, peer = Kestrel(network), Kestrel(network, 64501)
    server.add_neighbor(peer, "peer")
    peer.add_neighbor(server, "peer")
    server.start()
    peer.start()
    server.wait_established(peer)

    Speaker(network, 64502).attach(server, "route-server-client")
    server.reload()
    server.assert_never_reset(peer)
