"""`plan` must foresee that a new neighbor's address gets a route refused, and so withdrawn."""

import time

from harness.border import Border
from harness.network import Network


def play(network: Network, collector: str, prefix: str = "10.20.0.0/16") -> None:
    border = Border(network)
    kestrel = border.kestrel
    border.host.ip("route add 10.0.0.0/8 via 10.0.0.99")
    border.start()
    border.customer.announce(prefix)
    border.first.wait_route(prefix)
    kestrel.neighbors.append(
        {"name": "collector", "address": collector, "asn": 64999, "relationship": "customer"})
    kestrel.write_config()
    print(kestrel.ctl("plan"))
    plan = kestrel.query("plan")
    kestrel.reload()
    kestrel.wait_settled()
    time.sleep(1)
    foreseen = any(line["kind"] == "unknown" or line.get("advertised_lost") or line.get("lost")
                   for line in plan)
    assert foreseen == (prefix not in border.first.routes())


def test_plan_misses_refused_routes(network: Network) -> None:
    play(network, "10.20.0.9")


def test_plan_misses_refused_routes_control(network: Network) -> None:
    play(network, "10.30.0.9")


def test_plan_names_a_route_that_will_be_refused(network: Network) -> None:
    play(network, "10.20.0.9", "10.20.0.9/32")
