"""On a loopback, the address that `id` names is the next hop, also if Linux calls it secondary.

IFA_F_SECONDARY, for IPv4, is the same bit as IFA_F_TEMPORARY, for IPv6.
"""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

PREFIX, OWN, SERVICE = "192.0.2.0/24", "10.255.0.1", "10.255.0.53"


def next_hop_with(network: Network, length: int) -> None:
    sender, receiver = Kestrel(network, id=OWN, originate=[PREFIX]), Kestrel(network)
    sender.host.ip(f"address add {SERVICE}/{length} dev lo", f"address add {OWN}/{length} dev lo",
                   "address add fd00:ff::1/128 dev lo")
    receiver.host.ip(f"route add fd00:ff::1 via {sender.host.ipv6}")
    sender.neighbors.append(
        {"address": receiver.host.ipv6, "asn": 64500, "local_address": "fd00:ff::1"})
    receiver.neighbors.append({"address": "fd00:ff::1", "asn": 64500})
    sender.start()
    receiver.start()
    wait_equal(lambda: [route["next_hop"] for route in receiver.query("show", "routes")], [OWN])


def test_secondary_address_as_next_hop(network: Network) -> None:
    next_hop_with(network, 24)


def test_secondary_address_as_next_hop_control(network: Network) -> None:
    next_hop_with(network, 32)
