"""An own prefix that is also a `range` must not circle when its one inner link is shut."""

import socket
import time

import pytest

from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.probe import expired_packets
from harness.traffic import make_router
from harness.waiting import wait_equal

OWN, UNUSED = "203.0.113.0/24", "203.0.113.200"


@pytest.mark.parametrize("is_shut", [True, pytest.param(False, id="control")])
def test_unused_space_does_not_circle(network: Network, is_shut: bool) -> None:
    ours, core = Kestrel(network, 64500, originate=[OWN]), Kestrel(network, 64500)
    uplink, servers = Cable(1, ours.host, core.host), Cable(2, ours.host, network.host())
    ours.host.ip("address add 203.0.113.1/26 dev cable2",
                 f"route add default via {uplink.far.ipv4}")
    ours.neighbors += [{"address": uplink.far.ipv4, "asn": 64500},
                       {"range": OWN, "asn": 64510, "relationship": "customer"}]
    core.neighbors.append({"address": uplink.near.ipv4, "asn": 64500})
    outsider = network.host()
    outsider.ip(f"route add default via {core.host.ipv4}")
    for router in ours, core:
        make_router(router.host)
        router.more_config = "[fib]\n"
        router.start()
    wait_equal(lambda: gateway_to(core.host, UNUSED), uplink.near.ipv4)
    if is_shut:
        servers.near.set_up(False)
    time.sleep(4)
    with outsider.entered(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
        for _ in range(10):
            udp.sendto(b"probe", (UNUSED, 9))
    time.sleep(1)
    print(ours.host.run("ip", "route"))
    assert expired_packets([ours.host, core.host]) == 0
