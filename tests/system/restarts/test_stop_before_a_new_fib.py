"""Bug 881: a stop that empties the kernel is an ordinary one, even with `graceful_restart`."""

import pytest

from harness.freezing_disk import serve_config_from_a_freezing_disk
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import PATIENCE, wait_equal

PREFIX, INSIDE = "192.0.2.0/24", "192.0.2.1"


@pytest.mark.parametrize("edit, keeps_forwarding", [("metric = 40\n", False), ("", True)])
def test_the_neighbor_keeps_our_routes_only_if_the_kernel_does(
        network: Network, edit: str, keeps_forwarding: bool) -> None:
    border = Kestrel(network, 64500, graceful_restart=True, hold_time=90)
    origin = Kestrel(network, 64502, originate=[PREFIX], hold_time=90)
    customer = Kestrel(network, 64503, graceful_restart=True, hold_time=90)
    border.add_neighbor(origin, "provider", bfd=False)
    origin.add_neighbor(border, "customer", bfd=False)
    border.add_neighbor(customer, "customer", bfd=False)
    customer.add_neighbor(border, "provider", bfd=False)
    border.more_config = "[fib]\n"
    for router in (border, origin, customer):
        router.start()
    wait_equal(lambda: set(customer.routes()), {PREFIX})
    wait_equal(lambda: gateway_to(border.host, INSIDE), origin.address)

    border.more_config += edit
    border.write_config()
    border.stop()
    wait_equal(lambda: customer.neighbor(border)["flaps"], 1)
    assert customer.neighbor(border)["graceful_restarts"] == int(keeps_forwarding)
    assert (gateway_to(border.host, INSIDE) == origin.address) == keeps_forwarding
    assert ("draining every neighbor" in border.log()) != keeps_forwarding


def test_a_stop_gives_up_on_a_file_whose_disk_has_stalled(network: Network) -> None:
    kestrel = Kestrel(network, graceful_restart=True)
    kestrel.more_config = "[fib]\n"
    kestrel.start()
    serve_config_from_a_freezing_disk(kestrel)
    frozen = kestrel.host.write("frozen", "")
    try:
        kestrel.process.terminate()
        wait_equal(lambda: "stopped" in kestrel.log(), True)
    finally:
        frozen.unlink()  # Linux ends no process that waits for FUSE's answer
    assert kestrel.process.wait(PATIENCE) == 0
