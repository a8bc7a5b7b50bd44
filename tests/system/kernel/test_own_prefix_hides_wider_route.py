"""The host routes our /22 to the core. Announcing one of its /24s as well discards that /24."""

from harness.border import Border
from harness.network import Network
from harness.packets import forward_packets, serve, who_answers
from harness.waiting import wait_equal

SERVER = "203.0.113.1"


def check(network: Network, more: str) -> None:
    border, core = Border(network), network.host()
    forward_packets(border.host)
    serve(core, SERVER, "core")
    border.host.ip(f"route add 203.0.112.0/22 via {core.ipv4}")
    border.first.host.ip(f"route add 203.0.112.0/22 via {border.host.ipv4}")
    border.kestrel.settings["originate"] = ["203.0.112.0/22"]
    border.start()
    border.first.wait_route("203.0.112.0/22")
    wait_equal(lambda: who_answers(border.first.host, SERVER), "core")
    border.kestrel.more_config += more
    border.kestrel.reload()
    if more:
        border.first.wait_route("203.0.113.0/24")
    wait_equal(lambda: who_answers(border.first.host, SERVER), "core")


def test_own_prefix_hides_wider_route(network: Network) -> None:
    check(network, '[[originate]]\nprefixes = ["203.0.113.0/24"]\n'
                   'while_host_has = ["203.0.112.0/22"]\n')


def test_own_prefix_hides_wider_route_control(network: Network) -> None:
    check(network, "")


def test_the_unreachable_route_stays_unless_the_wider_one_leads_inward(network: Network) -> None:
    border = Border(network)
    border.kestrel.settings["originate"] = ["203.0.113.0/24"]
    border.host.ip("route add default via 10.0.0.99")
    border.start()
    core = "10.0.0.98"
    for outward in (border.first.address, "10.0.0.99"):
        border.host.ip(f"route replace 203.0.112.0/22 via {core}")
        border.wait_gateway(SERVER, core)
        border.host.ip(f"route replace 203.0.112.0/22 via {outward}")
        border.wait_gateway(SERVER, None)
    border.host.ip(f"route replace 203.0.112.0/22 via {core}")
    border.wait_gateway(SERVER, core)
    border.kestrel.ctl("announce", f"{SERVER}/32", "blackhole")
    border.wait_gateway(SERVER, None)
