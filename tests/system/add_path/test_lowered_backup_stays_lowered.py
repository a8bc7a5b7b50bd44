"""A backup that was sent with a lowered LOCAL_PREF gets its own once it is the best route."""

import time

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"


def check(network: Network, send_backup: bool) -> None:
    access, other = Kestrel(network), Kestrel(network)
    access.add_neighbor(other, None, send_backup=send_backup)
    other.add_neighbor(access, None, send_backup=send_backup)
    customer = Speaker(network, 64501).attach(access, "customer")
    peer = Speaker(network, 64502).attach(other, "peer")
    provider = Speaker(network, 64503).attach(access, "provider")
    start_with(access, customer, provider)
    start_with(other, peer)
    customer.announce(PREFIX)
    wait_equal(other.routes, {PREFIX: (customer.asn,)})
    peer.announce(PREFIX, path=(peer.asn, customer.asn))
    provider.announce(PREFIX, path=(provider.asn, 4, 5, customer.asn))
    time.sleep(3)
    access.ctl("drain", customer.address, "--wait", "2")
    wait_equal(other.routes, {PREFIX: (peer.asn, customer.asn)})
    wait_equal(access.routes, {PREFIX: (peer.asn, customer.asn)}, 62)


def test_lowered_backup_stays_lowered(network: Network) -> None:
    check(network, send_backup=True)


def test_lowered_backup_stays_lowered_control(network: Network) -> None:
    check(network, send_backup=False)
