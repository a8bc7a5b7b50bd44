"""A link that is deleted and made again keeps no lost route announced, and leaves no object."""

import os
import time

from harness.border import end_table, via
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

PREFIX, NEAR, FAR = "20.0.0.0/24", "10.1.0.1", "10.1.0.2"


def check(network: Network, is_remade: bool) -> None:
    router = Kestrel(network, 64500, graceful_restart=True)
    router.more_config = "[fib]\n"
    customer = Kestrel(network, 64501, graceful_restart=True, originate=["30.0.0.0/24"])
    router.add_neighbor(customer, "customer")
    customer.add_neighbor(router, "provider")
    upstream = Speaker(network, 64502).attach(router, "provider", address=FAR)

    def make_link() -> None:
        router.host.ip("link add eth1 up type veth peer name eth1 "
                       f"netns /proc/{os.getpid()}/fd/{upstream.host.descriptor}",
                       f"address add {NEAR}/24 dev eth1")
        upstream.host.ip("link set eth1 up", f"address add {FAR}/24 dev eth1",
                         f"route add {router.address} dev eth1 src {FAR}")
        router.host.wait_until_carrier_is_noticed("eth1")

    make_link()
    router.start()
    customer.start()
    upstream.connect(router)
    upstream.announce(PREFIX, more=via(FAR))
    end_table(upstream)
    wait_for(lambda: PREFIX in customer.routes(), "the route")
    router.wait_settled()

    router.stop()
    if is_remade:
        router.host.ip("link del eth1")
        make_link()
    else:
        router.host.ip("link set eth1 down", "link set eth1 up")
    router.start()
    router.wait_established(customer)
    time.sleep(10)
    is_kept = PREFIX in customer.routes()

    upstream.connect(router)
    upstream.announce(PREFIX, more=via(FAR))
    wait_equal(lambda: gateway_to(router.host, "20.0.0.1"), FAR)
    # The name tag, and one for each of the two links.
    wait_equal(lambda: router.host.run("ip", "nexthop").count("blackhole"), 3)
    assert not is_kept


def test_remade_link_is_called_preserved(network: Network) -> None:
    check(network, is_remade=True)


def test_remade_link_is_called_preserved_control(network: Network) -> None:
    check(network, is_remade=False)
