"""A copy of the host's route to a neighbor keeps that route's MTU (bug 454).

The path drops larger packets without a word.
"""

import socket
import time

import pytest

from harness.border import Border
from harness.cable import Cable
from harness.kernel import route_to
from harness.network import Network
from harness.router import Router
from harness.speaker import Connection, Speaker
from harness.waiting import wait_for

DISTANT = "172.16.1.5"
TABLE = [f"20.{index >> 8}.{index & 255}.0/24" for index in range(900)]


class DistantSpeaker(Speaker):
    def dial(self, target: Router) -> Connection:
        with self.host.entered():
            tcp = socket.create_connection((target.host.ipv4, 179), 10, (DISTANT, 0))
        return Connection(tcp, self.host)


def gets_the_table(network: Network, key: str, is_covered: bool) -> bool:
    border = Border(network)
    kestrel, middle, distant = border.kestrel, network.host(), DistantSpeaker(network, 64509)
    cable = Cable(1, middle, distant.host)
    middle.run("sysctl", "net.ipv4.ip_forward=1")
    middle.ip(f"route add {DISTANT} via {cable.far.ipv4} mtu lock 1300")
    middle.run("nft", "-f", "-", stdin="""table ip narrow {
        chain out { type filter hook output priority 0; ip protocol icmp drop; }
        }\n""")
    distant.host.ip("link set eth0 down", f"address add {DISTANT}/32 dev lo",
                    f"route add default via {cable.near.ipv4}")
    border.host.ip(f"route add 172.16.0.0/16 via {middle.ipv4} mtu 1300")
    known_by = {"address": DISTANT, "passive": True} if key == "address" else {key: "172.16.1.0/24"}
    kestrel.neighbors.append({**known_by, "asn": 64509, "relationship": "customer"})
    border.start()
    border.first.announce(*TABLE, "172.16.1.0/24" if is_covered else "172.16.2.0/24")
    wait_for(lambda: set(TABLE) <= set(border.customer.routes()), "the table")
    distant.connect(kestrel)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline and not set(TABLE) <= set(distant.routes()):
        time.sleep(0.1)
    print(border.host.run("ip", "route", "get", DISTANT))
    return set(TABLE) <= set(distant.routes())


@pytest.mark.parametrize("key", ["address", "range"])
def test_copied_way_loses_its_mtu(network: Network, key: str) -> None:
    assert gets_the_table(network, key, is_covered=True)


@pytest.mark.parametrize("key", ["address", "range"])
def test_copied_way_loses_its_mtu_control(network: Network, key: str) -> None:
    assert gets_the_table(network, key, is_covered=False)


@pytest.mark.parametrize("hosts", ["172.16.0.0/16", "default"])
@pytest.mark.parametrize("learned", ["172.16.1.0/24", f"{DISTANT}/32"])
def test_a_learned_route_by_the_same_gateway_leaves_the_mtu(network: Network, hosts: str,
                                                            learned: str) -> None:
    border = Border(network)
    border.host.ip(f"route add {hosts} via {border.first.address} mtu 1300")
    border.kestrel.neighbors.append({"address": DISTANT, "asn": 64509, "relationship": "peer"})
    border.start()
    border.first.announce(learned)
    border.customer.wait_route(learned)
    border.kestrel.wait_settled()
    assert route_to(border.host, DISTANT).get("metrics") == [{"mtu": 1300}]
