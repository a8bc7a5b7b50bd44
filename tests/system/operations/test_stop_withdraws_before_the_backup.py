"""A planned stop must move traffic away first, so no other router is ever without a route.

    customer - near (stops) - far - peer (also offers the prefix)
                     \\       /
                       inner - watcher (another customer)
"""

import itertools
import signal
import socket
import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


@pytest.mark.parametrize("relationship, drains_first", [
    pytest.param("customer", False, id="trigger"),
    pytest.param("customer", True, id="control_drained_first"),
    pytest.param("peer", False, id="control_a_peers_route")])
def test_stop_leaves_no_gap(network: Network, relationship: str, drains_first: bool) -> None:
    near, far, inner = routers = [Kestrel(network) for _ in range(3)]
    for one, other in itertools.permutations(routers, 2):
        one.add_neighbor(other, None)
    first = Speaker(network, 64505).attach(near, relationship)
    peer = Speaker(network, 64502).attach(far, "peer")
    watcher = Speaker(network, 64510).attach(inner, "customer")
    for router, speaker in zip(routers, (first, peer, watcher)):
        router.more_config = "[fib]\n"
        router.start()
        speaker.connect(router)
        end_table(speaker)
    for one, other in itertools.permutations(routers, 2):
        one.wait_established(other)
    first.announce(PREFIX)
    wait_equal(watcher.routes, {PREFIX: (64500, 64505)})
    peer.announce(PREFIX, path=[64502, 64505])
    wait_equal(lambda: far.neighbor(peer)["accepted"], 1)
    time.sleep(5)

    with inner.host.entered():
        probe = socket.socket(type=socket.SOCK_DGRAM)
    if drains_first:
        near.ctl("drain", "--wait", "2", first.address)
    near.process.send_signal(signal.SIGTERM)
    refused: list[float] = []
    end = time.monotonic() + 10
    with probe:
        while time.monotonic() < end:
            try:
                probe.connect(("11.0.0.1", 9))  # only asks the kernel for a route
            except OSError:
                refused.append(time.monotonic())
            time.sleep(0.002)
    assert near.process.wait(10) == 0
    wait_equal(watcher.routes, {PREFIX: (64500, 64502, 64505)})
    withdrawals = sum(PREFIX in update.withdrawn for update in watcher.session.updates)
    gap = round(refused[-1] - refused[0], 3) if refused else 0
    print(f"inner's kernel had no route for {gap} s; its customer got {withdrawals} withdrawals")
    assert (withdrawals, len(refused)) == (0, 0)
