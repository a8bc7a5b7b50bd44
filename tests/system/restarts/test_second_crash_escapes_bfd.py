"""Bug 904: with `bfd = true`, stale routes stay if their neighbor dies again while restarting."""

import time

import pytest

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"


@pytest.mark.parametrize("is_started_again", [pytest.param(True, marks=known_race("bug 904")),
                                              False], ids=["trigger", "control"])
def test_stale_routes_go_with_bfd(network: Network, is_started_again: bool) -> None:
    helper = Kestrel(network, graceful_restart=True)
    customer = Kestrel(network, 64501, graceful_restart=True, originate=[PREFIX])
    helper.add_neighbor(customer, "customer", bfd=True, ttl_security=True)
    customer.add_neighbor(helper, "provider", bfd=True, ttl_security=True)
    helper.start()
    customer.start()
    wait_equal(lambda: PREFIX in helper.routes(), True)
    wait_equal(lambda: helper.neighbor(customer)["bfd"], "up")
    time.sleep(3)

    with dropping(helper.host, "tcp flags & syn == syn"):  # so that BGP is not back at once
        customer.kill()
        if is_started_again:
            customer.start()
            time.sleep(1)
            customer.kill()
    with dropping(customer.host, ""):
        time.sleep(20)
        routes = helper.routes()
    with symptom():
        assert PREFIX not in routes
