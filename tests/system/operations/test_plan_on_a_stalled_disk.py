"""Bug 901: while the configuration's disk did not answer, `plan` froze the routing."""

from harness.control import RawClient, start_kestrelctl
from harness.freezing_disk import serve_config_from_a_freezing_disk
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE, wait_equal

PREFIX = "192.0.2.0/24"


def test_routing_goes_on_and_the_plan_gives_up(network: Network) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, provider, customer)
    provider.announce(PREFIX)
    customer.wait_route(PREFIX)
    serve_config_from_a_freezing_disk(kestrel)
    kestrel.ctl("plan")

    frozen = kestrel.host.write("frozen", "")
    try:
        assert start_kestrelctl(kestrel, "plan").wait(PATIENCE) != 0
        provider.disconnect()
        wait_equal(customer.routes, {})
        kestrel.assert_never_reset(customer)
    finally:
        frozen.unlink()


def test_a_path_that_has_no_folder_is_refused(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    client = RawClient.asking(kestrel, "plan", "")
    assert not list(client.output()) and client.ending is not None
    assert client.ending[0] == b"E"
    assert kestrel.answers()
