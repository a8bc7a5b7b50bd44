"""After a start we call passive neighbors, but do not take our own listener for one of them."""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import wait_for


def test_an_application_at_our_own_address(network: Network) -> None:
    kestrel = Kestrel(network, graceful_restart=True)
    application = Speaker(network, 64501)
    application.host, application.address = kestrel.host, kestrel.address
    application.attach(kestrel, "customer")
    kestrel.start()

    def has_call_ended() -> bool:
        counters = kestrel.host.run("nstat", "--ignore", "--noupdate", "TcpPassiveOpens")
        return "TcpPassiveOpens" in counters and kestrel.neighbor(application)["state"] == "active"
    wait_for(has_call_ended, "the end of our call")
    application.connect(kestrel)
    kestrel.wait_established(application)
    assert "bad peer AS" not in kestrel.log()
