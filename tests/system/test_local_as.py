"""To some neighbors we are another AS."""

import pytest

from harness import wire
from harness.border import OTHER, PREFIX, Border
from harness.control import failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.peers.frr import Frr
from harness.router import Router
from harness.waiting import wait_equal

OLD_ASN = 64999


@pytest.mark.parametrize("make", [Bird, Frr])
def test_another_make_knows_us_by_the_old_number(network: Network,
                                                 make: type[Bird] | type[Frr]) -> None:
    kestrel, peer = Kestrel(network, originate=[PREFIX]), make(network, 64501)
    kestrel.add_neighbor(peer, "provider", local_as=OLD_ASN, export="twice")
    kestrel.more_config = "[[policy.twice]]\nprepend = 1\n"
    kestrel.start()
    kestrel.asn = OLD_ASN  # as the peer is told
    peer.start(kestrel)
    peer.announce(OTHER)
    wait_equal(peer.routes, {PREFIX: (OLD_ASN, OLD_ASN)})
    wait_equal(kestrel.routes, {PREFIX: (), OTHER: (64501,)})


def test_a_reload_resets_one_session_and_no_path_may_have_either_number(network: Network) -> None:
    border = Border(network)
    kestrel = border.kestrel
    border.start()
    border.first.announce(PREFIX, path=[64501, OLD_ASN])
    border.first.announce(OTHER)
    border.customer.wait_route(PREFIX)
    kestrel.neighbors[2] |= {"local_as": OLD_ASN, "remove_private_as": True}
    kestrel.write_config()
    plan = kestrel.query("plan")
    assert [(line["session"], line["reason"]) for line in plan if line["kind"] == "neighbor"] == \
        [("kept", ""), ("reset", "changed: local_as")]
    assert plan[-1]["lost"] == 1
    kestrel.reload()
    border.customer.wait_notification()
    border.customer.connect(kestrel)
    wait_equal(border.customer.routes, {OTHER: (OLD_ASN, 64501)})
    assert "our own AS is in the path" in kestrel.ctl("explain", PREFIX)
    assert f"sent with path {OLD_ASN} 64501" in kestrel.ctl("explain", OTHER)
    kestrel.assert_never_reset(border.first)

    for asn in (64500, OLD_ASN):
        border.customer.announce("203.0.113.0/24", path=[64503, asn])
        wait_equal(lambda: kestrel.paths("received", border.customer.address),
                   {"203.0.113.0/24": (64503, asn)})
        assert set(kestrel.routes()) == {OTHER}


def test_only_to_customer_names_the_number_that_the_neighbor_knows(network: Network) -> None:
    border = Border(network)
    border.kestrel.settings["originate"] = [PREFIX]
    border.kestrel.neighbors[2]["local_as"] = OLD_ASN
    border.start()
    assert border.customer.wait_route(PREFIX).value(wire.OTC) == wire.u32(OLD_ASN)
    assert border.first.wait_route(PREFIX).path == (64500,)


def test_a_number_that_cannot_work_is_refused(network: Network) -> None:
    kestrel, other = Kestrel(network), Router(network, 64501)
    kestrel.start()
    for keys, complaint in [({"local_as": 64501}, "is also the AS of"),
                            ({"local_as": 0}, "local_as"),
                            ({"local_as": OLD_ASN, "asn": 64500}, "in another AS")]:
        kestrel.neighbors.clear()
        kestrel.add_neighbor(other, None if "asn" in keys else "peer", **keys)
        kestrel.write_config()
        assert complaint in failure(kestrel, "reload")
    assert not kestrel.query("show", "neighbors")
