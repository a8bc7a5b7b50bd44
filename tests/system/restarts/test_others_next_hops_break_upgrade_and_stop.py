"""Bug 882: upgrades, restarts and stops work while another program keeps changing a nexthop."""

import sys

import pytest

from harness import tables
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

pytestmark = pytest.mark.alone  # it keeps Linux's routing lock busy

OBJECTS, ROUTES = 10_000, 1000
CHANGES = """
import time
while True:
    for last in (8, 9):
        print(f"nexthop replace id 10 via 10.0.0.{last} dev eth0 proto 11", flush=True)
        time.sleep(0.001)
"""


def beside_a_busy_program(network: Network, graceful: bool) -> Upgradable:
    kestrel = Upgradable(network, graceful_restart=graceful)
    provider = Kestrel(network, 64501, graceful_restart=graceful,
                       originate=[tables.prefix(index) for index in range(ROUTES)])
    kestrel.add_neighbor(provider, "provider")
    provider.add_neighbor(kestrel, "customer")
    kestrel.more_config = "[fib]\n"
    host = kestrel.host
    host.ip(*(f"nexthop add id {10 + index} via 10.0.0.{10 + index % 200} dev eth0 proto 11"
              for index in range(OBJECTS)))
    kestrel.start()
    provider.start()
    wait_equal(lambda: len(kernel_prefixes(host)), ROUTES)
    kestrel.ctl("wait", "settled")
    host.start(["sh", "-c", f"{sys.executable} {host.write('changes.py', CHANGES)} | ip -batch -"])
    wait_for(lambda: "10.0.0.10 " not in host.run("ip", "nexthop", "get", "id", "10"),
             "the changes to begin")
    return kestrel


def test_upgrades_keep_the_routes_and_a_stop_removes_them(network: Network) -> None:
    kestrel = beside_a_busy_program(network, graceful=False)
    for _ in range(3):
        kestrel.upgrade()
    assert "kernel: removed" not in kestrel.log()
    kestrel.stop()
    assert not kernel_prefixes(kestrel.host)


def test_a_graceful_restart_keeps_the_routes(network: Network) -> None:
    kestrel = beside_a_busy_program(network, graceful=True)
    kestrel.stop()
    kestrel.start()
    wait_for(lambda: "go on forwarding" in kestrel.log(), "the routes to be adopted")
