"""If the best offer would cut a neighbor off, the next one is used."""

from harness.border import OTHER, Border, announce_via, withdrawn_from
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

LOOPBACK = "11.0.0.1"
PREFIX = f"{LOOPBACK}/32"


def start_with_distant_neighbor(border: Border) -> None:
    """The host reaches it by the second provider, whose route for it is therefore harmless."""
    border.host.ip(f"route add 11.0.0.0/29 via {border.second.address}")
    border.kestrel.neighbors.append({"address": LOOPBACK, "asn": 64504, "relationship": "peer"})
    border.start()
    border.second.announce(PREFIX)
    border.customer.wait_route(PREFIX)


def wait_rejected(kestrel: Kestrel) -> None:
    wait_equal(lambda: "a neighbor's traffic" in kestrel.ctl("explain", PREFIX), True)
    kestrel.wait_settled()


def test_the_second_offer_stays_until_the_best_is_harmless(network: Network) -> None:
    border = Border(network)
    start_with_distant_neighbor(border)
    border.first.announce(PREFIX)
    wait_rejected(border.kestrel)
    border.first.announce(OTHER)
    border.customer.wait_route(OTHER)
    assert border.customer.routes()[PREFIX] == (64500, 64502)
    assert withdrawn_from(border.customer) == []
    border.wait_gateway(LOOPBACK, border.second.address)

    for next_hop, winner in (border.second, border.first), (border.first, border.second):
        announce_via(border.first, PREFIX, next_hop.address)
        wait_equal(lambda: border.customer.routes()[PREFIX], (64500, winner.asn))

    border.kestrel.neighbors.pop()
    border.kestrel.write_config()
    assert "which routes are refused" in border.kestrel.ctl("plan")
    border.kestrel.reload()
    border.wait_gateway(LOOPBACK, border.first.address)


def test_a_kestrels_offer_in_a_catalog(network: Network) -> None:
    many = [f"20.{index >> 8}.{index & 255}.0/24" for index in range(3000)]
    border, rival = Border(network), Kestrel(network, 64510, originate=[PREFIX, *many])
    border.kestrel.add_neighbor(rival, "peer")
    to_border = rival.add_neighbor(border.kestrel, "peer")
    rival.more_config = '[[policy.longer]]\nprepend = 1\n'
    start_with_distant_neighbor(border)
    rival.start()
    wait_rejected(border.kestrel)
    to_border["export"] = "longer"
    rival.reload()
    longer: dict[str, object] = dict.fromkeys(many, (64510, 64510))
    wait_equal(border.kestrel.routes, longer | {PREFIX: (64502,)})
    border.wait_gateway(LOOPBACK, border.second.address)
