"""A link that goes down in a graceful restart is not awaited, whatever came before (bug 781)."""

import os

import pytest

from harness.border import end_table, via
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

PREFIX, NEAR, FAR = "20.0.0.0/24", "10.1.0.1", "10.1.0.2"
INSTALL = 'install = "all"\n[[policy.all]]\nthen = "accept"\n'


@pytest.mark.parametrize("earlier", ["renamed", "install-removed", "control"])
def test_a_lost_link_is_not_awaited(network: Network, earlier: str) -> None:
    router = Kestrel(network, 64500, graceful_restart=True)
    router.more_config = "[fib]\n" + (INSTALL if earlier == "install-removed" else "")
    customer = Kestrel(network, 64501, graceful_restart=True, originate=["30.0.0.0/24"])
    router.add_neighbor(customer, "customer")
    customer.add_neighbor(router, "provider")
    upstream = Speaker(network, 64502).attach(router, "provider", address=FAR)
    router.host.ip("link add eth1 up type veth peer name eth1 "
                   f"netns /proc/{os.getpid()}/fd/{upstream.host.descriptor}",
                   f"address add {NEAR}/24 dev eth1")
    upstream.host.ip("link set eth1 up", f"address add {FAR}/24 dev eth1",
                     f"route add {router.address} dev eth1 src {FAR}")
    router.host.wait_until_carrier_is_noticed("eth1")
    router.start()
    customer.start()
    upstream.connect(router)
    upstream.announce(PREFIX, more=via(FAR))
    end_table(upstream)
    wait_for(lambda: PREFIX in customer.routes(), "the route")
    wait_equal(lambda: kernel_prefixes(router.host), {PREFIX, "30.0.0.0/24"})
    router.wait_settled()

    name = "wan" if earlier == "renamed" else "eth1"
    if earlier == "renamed":
        if router.host.attempt("ip", "link", "set", "eth1", "name", name).returncode != 0:
            pytest.skip("renaming a link that is up needs Linux 6.2")
        # The name tag, and those of eth0, eth1 and the new name.
        wait_equal(lambda: router.host.run("ip", "nexthop").count("blackhole"), 4, patience=16)
    else:
        router.more_config = "[fib]\n"
        router.reload()
    router.wait_settled()

    router.stop()
    router.host.ip(f"link set {name} down", f"link set {name} up")
    router.start()
    router.wait_established(customer)
    wait_equal(lambda: PREFIX in customer.routes(), False, patience=16)
