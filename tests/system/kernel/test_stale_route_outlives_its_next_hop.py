"""A rebooting router's stale routes do not return to use when the IGP has its address again."""

import pytest

from harness.border import INSIDE, PREFIX, end_table, via
from harness.graceful import GracefulSpeaker
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

LOOPBACK, OTHER_EXIT, OTHER_PREFIX = "172.16.0.1", "172.16.0.2", "20.0.0.0/24"


@pytest.mark.parametrize("igp_is_first", [False, True])
def test_only_the_routes_of_the_lost_next_hop_go(network: Network, igp_is_first: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    border = GracefulSpeaker(network, 64500, kestrel, None, graceful_restart=True)
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    igp_route = f"{LOOPBACK}/32 via {border.address}"
    kestrel.host.ip(f"route add {igp_route}", f"route add {OTHER_EXIT} via 10.0.0.99")
    start_with(kestrel, border, provider)
    border.announce(PREFIX, path=[64510], more=via(LOOPBACK))
    border.announce(OTHER_PREFIX, path=[64511], more=via(OTHER_EXIT))
    provider.announce(PREFIX, path=[64501, 64502, 64510])
    for speaker in (border, provider):
        end_table(speaker)
    wait_equal(lambda: gateway_to(kestrel.host, "20.0.0.1"), "10.0.0.99")
    wait_equal(lambda: gateway_to(kestrel.host, INSIDE), border.address)

    def hang_up() -> None:
        border.disconnect()
        wait_equal(lambda: kestrel.neighbor(border)["state"] == "established", False)

    def lose_next_hop() -> None:
        kestrel.host.ip(f"route del {igp_route}")
        wait_equal(lambda: gateway_to(kestrel.host, INSIDE), provider.address)

    for step in (lose_next_hop, hang_up) if igp_is_first else (hang_up, lose_next_hop):
        step()
    wait_equal(lambda: kestrel.neighbor(border)["stale"], 1)
    kestrel.host.ip(f"route add {igp_route}", f"route replace {OTHER_EXIT} via 10.0.0.98")
    wait_equal(lambda: gateway_to(kestrel.host, "20.0.0.1"), "10.0.0.98")
    assert gateway_to(kestrel.host, INSIDE) == provider.address
