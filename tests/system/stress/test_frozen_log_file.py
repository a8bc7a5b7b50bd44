"""A write to the log file that does not return, as on a frozen disk, holds up no routing."""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.threads import frozen_thread
from harness.waiting import wait_equal, wait_for


def test_routing_goes_on_while_the_log_is_not_written(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, customer)
    wait_for(lambda: "established" in kestrel.log(), "the session's line")
    prefixes = {f"11.0.{number}.0/24" for number in range(20)}

    # Only root can freeze a disk. This stops the one thread that writes to it.
    with frozen_thread(kestrel.process.pid, "log"):
        for prefix in prefixes:
            kestrel.ctl("announce", prefix)
        wait_equal(lambda: set(customer.routes()), prefixes)
        assert "announced" not in kestrel.host.log.read_text()

    wait_equal(lambda: kestrel.log().count(": announced"), len(prefixes))
    kestrel.assert_never_reset(customer)
