"""Bug 881: if the file has no `[fib]` now, even a hurried stop removes the kernel's routes."""

import signal

import pytest

from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


@pytest.mark.parametrize("is_hurried", [True, False], ids=["trigger", "control"])
def test_a_stop_without_fib_in_the_file(network: Network, is_hurried: bool) -> None:
    kestrel = Kestrel(network, graceful_restart=True)
    peer = Kestrel(network, 64501, originate=["192.0.2.0/24"], graceful_restart=True)
    kestrel.add_neighbor(peer, "peer")
    peer.add_neighbor(kestrel, "peer")
    kestrel.more_config = "[fib]\n"
    kestrel.start()
    peer.start()
    wait_equal(lambda: gateway_to(kestrel.host, "192.0.2.1"), peer.address)
    kestrel.more_config = ""
    kestrel.write_config()
    if is_hurried:
        kestrel.process.send_signal(signal.SIGINT)
    kestrel.stop()
    assert "192.0.2.0/24" not in kestrel.host.run("ip", "route")
