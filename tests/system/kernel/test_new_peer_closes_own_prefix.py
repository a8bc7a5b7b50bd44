"""A peer that is configured before its link exists must not make an own prefix a black hole."""

import time

import pytest

from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network

OWN, SERVER = "2001:db8:100::/48", "2001:db8:100::80"


@pytest.mark.parametrize("enabled", [True, False])
@pytest.mark.parametrize("address", ["2001:db8:ff::2",
                                     pytest.param("2001:db9:ff::2", id="control")])
def test_reload(network: Network, address: str, enabled: bool) -> None:
    """The core is an internal neighbor, with both families on one session over IPv4."""
    ours, core = Kestrel(network, 64500, originate=[OWN]), Kestrel(network, 64500)
    ours.host.ip(f"route add 2001:db8::/32 via {core.host.ipv6}")
    ours.add_neighbor(core, None)
    core.add_neighbor(ours, None)
    ours.more_config = "[fib]\n"
    core.start()
    ours.start()
    ours.wait_established(core)
    ours.wait_settled()
    assert gateway_to(ours.host, SERVER) == core.host.ipv6
    ours.neighbors.append({"address": address, "asn": 64501, "relationship": "peer",
                           "enabled": enabled})
    ours.write_config()
    print(ours.attempt("plan").stdout)
    ours.reload()
    time.sleep(4)
    print(ours.host.run("ip", "-6", "route"))
    assert gateway_to(ours.host, SERVER) == core.host.ipv6


def test_the_gateway_is_no_neighbor(network: Network) -> None:
    ours, core = Kestrel(network, 64500, originate=[OWN]), network.host()
    ours.host.ip(f"route add 2001:db8::/32 via {core.ipv6}")
    ours.neighbors.append({"address": "2001:db9:ff::2", "asn": 64502, "relationship": "peer"})
    ours.more_config = "[fib]\n"
    ours.start()
    ours.wait_settled()
    ours.neighbors.append({"address": "2001:db8:ff::2", "asn": 64501, "relationship": "peer"})
    ours.write_config()
    ours.reload()
    time.sleep(2)
    assert gateway_to(ours.host, SERVER) == core.ipv6


def test_start_with_a_core_of_the_other_family(network: Network) -> None:
    ours, core = Kestrel(network, 64500, originate=[OWN]), network.host()
    ours.host.ip(f"route add 2001:db8::/32 via {core.ipv6}")
    ours.neighbors += [{"address": core.ipv4, "asn": 64500},
                       {"address": "2001:db8:ff::2", "asn": 64501, "relationship": "peer"}]
    ours.more_config = "[fib]\n"
    ours.start()
    ours.wait_settled()
    time.sleep(2)
    assert gateway_to(ours.host, SERVER) == core.ipv6
