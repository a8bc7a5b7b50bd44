"""A border that has lost its provider sends no packet to one that would only send it back.

With full tables, the second border takes up to seconds to read the withdrawals and move its routes.
Here it is paused for a moment instead.
"""

import pytest

from harness.border import end_table
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.speaker import Speaker
from harness.threads import frozen_thread
from harness.traffic import doors_taken, expired_packets, make_router
from harness.waiting import wait_equal

PREFIX, INSIDE, COVER = "20.0.1.0/24", "20.0.1.1", "20.0.0.0/16"


@pytest.mark.parametrize("way", [
    pytest.param("cover", marks=known_bug("bug 668, by a wider route")),
    pytest.param("send_backup", marks=known_bug("bug 668, by a backup")),
    "control"])
def test_two_borders_loop_after_a_cut(network: Network, way: str) -> None:
    first, second = Kestrel(network), Kestrel(network)
    near, far = Speaker(network, 64501), Speaker(network, 64502).attach(second, "provider")
    cable = Cable(1, first.host, near.host)
    near.attach(first, "provider", address=cable.far.ipv4)
    near.host.ip(f"route add {first.address} via {cable.near.ipv4}")
    for one, other in (first, second), (second, first):
        one.add_neighbor(other, None, send_backup=way == "send_backup")
        one.more_config = "[fib]\n"
        make_router(one.host)
        one.start()
    sender = network.host()
    sender.ip(f"route add {PREFIX} via {second.address}")
    near.connect(first)
    far.connect(second)
    near.announce(PREFIX)
    far.announce(PREFIX, *[COVER] * (way == "cover"), path=(64502, 64501))
    for provider in near, far:
        end_table(provider)
    wait_equal(lambda: gateway_to(second.host, INSIDE), first.address)
    wait_equal(lambda: first.neighbor(second)["received"], 0 if way == "control" else 1)
    first.wait_settled()

    with frozen_thread(second.process.pid, "kestreld"):
        cable.far.set_up(False)
        wait_equal(lambda: gateway_to(first.host, INSIDE),
                   None if way == "control" else second.address)
        doors_taken(sender, PREFIX, {"provider": (far.host, "eth0")})
    with symptom():
        assert expired_packets(first.host) + expired_packets(second.host) == 0
