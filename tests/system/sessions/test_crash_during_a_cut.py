"""A daemon that crashes during a cut leaves no connection that Linux would resend for weeks."""

import pytest

from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Command, Network
from harness.old_kernel import ON_AN_OLD_KERNEL
from harness.sockets import user_timeouts
from harness.speaker import Speaker
from harness.waiting import wait_for


@pytest.mark.parametrize("kernel", [[], ON_AN_OLD_KERNEL], ids=["new", "old"])
def test_no_connection_outlives_the_crash(network: Network, kernel: Command) -> None:
    kestrel = Kestrel(network)
    neighbor = Speaker(network, 64501).attach(kestrel, "provider")
    kestrel.start(kernel)
    neighbor.connect(kestrel)
    kestrel.wait_established(neighbor)
    with dropping(neighbor.host, "meta l4proto tcp"):
        wait_for(lambda: any(user_timeouts(kestrel)), "the daemon to lengthen Linux's patience")

        kestrel.kill()

        assert "FIN-WAIT-1" not in kestrel.host.run("ss", "-Htn")
