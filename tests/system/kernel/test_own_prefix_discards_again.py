"""The host routes our /22 to the core. Announcing one of its /24s does not discard that /24."""

import time

import pytest

from harness.border import Border, end_table
from harness.cable import Cable
from harness.kernel import gateway_to, interface_to, route_to
from harness.network import Network
from harness.packets import forward_packets, serve, who_answers
from harness.speaker import Speaker
from harness.waiting import wait_equal, wait_for

BLOCK, OWN, SERVER = "203.0.112.0/22", "203.0.113.0/24", "203.0.113.1"


@pytest.mark.parametrize("case", [
    "control", "twin_announces_the_block", "pool_on_a_device", "sibling_via_provider",
    "block_on_a_device"])
def test_own_prefix_is_delivered(network: Network, case: str) -> None:
    border, core = Border(network), network.host()
    twin = Speaker(network, 64500).attach(border.kestrel, None)
    forward_packets(border.host)
    serve(core, SERVER, "core")
    way = "dev eth0" if case == "block_on_a_device" else f"via {core.ipv4}"
    border.host.ip(f"route add {BLOCK} {way}")
    border.first.host.ip(f"route add {BLOCK} via {border.host.ipv4}")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    twin.connect(border.kestrel)
    end_table(twin)
    border.first.wait_route(OWN)

    if case == "twin_announces_the_block":  # the static route has the better metric
        twin.announce(BLOCK)
        wait_for(lambda: BLOCK in border.kestrel.routes(), "the block")
    elif case == "pool_on_a_device":  # as a VPN's, in another /24
        Cable(1, border.host, network.host())
        border.host.ip("route add 203.0.115.240/28 dev cable1")
    elif case == "sibling_via_provider":
        border.host.ip(f"route add 203.0.115.240/28 via {border.second.host.ipv4}")
    time.sleep(2)
    assert OWN in border.first.routes()
    assert who_answers(border.first.host, SERVER) == "core", route_to(border.host, SERVER)


def test_a_block_on_a_tunnel_counts_unless_the_tunnel_may_lead_out(network: Network) -> None:
    border = Border(network)
    tunnel = Cable(1, border.host, network.host())
    border.host.ip("link set cable1 arp off", f"route add {BLOCK} dev cable1")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    border.first.wait_route(OWN)

    def wait_link(link: str | None) -> None:
        wait_equal(lambda: interface_to(border.host, SERVER), link)
    for change, undo in [
            (f"route add default via {tunnel.far.ipv4}", "route delete default"),
            (f"route replace {BLOCK} dev lo", f"route replace {BLOCK} dev cable1")]:
        wait_link("cable1")
        border.host.ip(change)
        wait_link(None)
        border.host.ip(undo)
    for provider in ({"address": tunnel.far.ipv4}, {"interface": "cable1"}):
        wait_link("cable1")
        border.kestrel.neighbors.append({**provider, "asn": 64510, "relationship": "provider"})
        border.kestrel.reload()
        wait_link(None)
        border.kestrel.neighbors.pop()
        border.kestrel.reload()


def test_an_internal_route_for_a_block_in_an_earlier_table(network: Network) -> None:
    border = Border(network)
    border.kestrel.more_config += "table = 100\n"
    twin = Speaker(network, 64500).attach(border.kestrel, None)
    border.host.ip("rule add pref 100 lookup main suppress_prefixlength 0",
                   "rule add pref 200 lookup 100", f"route add {BLOCK} via 10.0.0.98")
    border.kestrel.settings["originate"] = [OWN]
    border.start()
    twin.connect(border.kestrel)
    end_table(twin)
    twin.announce(BLOCK)
    wait_for(lambda: BLOCK in border.kestrel.routes(), "the block")
    border.kestrel.wait_settled()
    assert gateway_to(border.host, SERVER) == "10.0.0.98"
