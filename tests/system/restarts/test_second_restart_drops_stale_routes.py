"""A helper keeps its stale routes through a second restart or a TCP reset (bug 760).

One neighbor of the restarting router is down, so that router announces nothing for 30 s.
"""

import time

import pytest

from harness.border import INSIDE, PREFIX
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_equal


@pytest.mark.parametrize("second", ["restart", "tcp_reset", "control"])
def test_the_helper_keeps_the_route(network: Network, second: str) -> None:
    router = Kestrel(network, 64500, graceful_restart=True, originate=[PREFIX])
    helper = Kestrel(network, 64501, graceful_restart=True)
    router.more_config = helper.more_config = "[fib]\n"
    router.add_neighbor(helper, "customer")
    helper.add_neighbor(router, "provider")
    Speaker(network, 64502).attach(router, "peer")  # it is down throughout
    router.start()
    helper.start()
    wait_equal(lambda: gateway_to(helper.host, INSIDE), router.address)

    router.stop()
    router.start()
    router.wait_established(helper)
    time.sleep(4)
    assert gateway_to(helper.host, INSIDE) == router.address
    if second == "restart":
        router.stop()
        router.start()
    if second == "tcp_reset":
        router.host.run("ss", "--kill", "--tcp", "state", "established")

    lost = 0.0
    for _ in range(70):
        time.sleep(0.5)
        lost += 0.5 * (gateway_to(helper.host, INSIDE) is None)
    assert gateway_to(helper.host, INSIDE) == router.address
    assert lost == 0, f"the helper had no route for {lost} s"
