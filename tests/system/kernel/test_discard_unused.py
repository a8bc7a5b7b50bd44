"""What becomes of an own prefix's unused space, where the host has other routes for it."""

import pytest

from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

OWN, UNUSED, GATEWAY = "203.0.113.0/24", "203.0.113.200", "10.0.0.99"


@pytest.mark.parametrize("leads_out", [False, True])
def test_the_key_replaces_the_guess(network: Network, leads_out: bool) -> None:
    kestrel = Kestrel(network, originate=[OWN])
    kestrel.host.ip(f"route add 203.0.0.0/16 via {GATEWAY}")
    if leads_out:
        kestrel.neighbors.append({"address": "203.0.1.1", "asn": 64501, "relationship": "provider"})
    kestrel.more_config = "[fib]"
    kestrel.start()
    wait_equal(lambda: kestrel.log().count("set discard_unused"), 1)
    wait_equal(lambda: gateway_to(kestrel.host, UNUSED), None if leads_out else GATEWAY)
    for discards in (not leads_out, leads_out):
        kestrel.more_config = f"[fib]\ndiscard_unused = {str(discards).lower()}"
        kestrel.reload()
        wait_equal(lambda: gateway_to(kestrel.host, UNUSED), None if discards else GATEWAY)
    assert kestrel.log().count("set discard_unused") == 1


def test_an_own_blackhole_is_discarded_all_the_same(network: Network) -> None:
    kestrel = Kestrel(network, originate=[OWN])
    kestrel.more_config = "[fib]\ndiscard_unused = false"
    kestrel.start()
    kestrel.ctl("announce", f"{UNUSED}/32", "65535:666")
    wait_equal(lambda: kernel_prefixes(kestrel.host), {UNUSED})


def test_a_later_table_gets_only_the_part_that_it_routes(network: Network) -> None:
    kestrel, inner = Kestrel(network, originate=[OWN]), "203.0.113.0/28"
    kestrel.host.ip("rule add pref 200 lookup 100", f"route add {inner} via 10.0.0.98",
                    f"route add default via {GATEWAY}")
    kestrel.more_config = "[fib]\ntable = 100"
    kestrel.start()
    kestrel.wait_settled()
    assert gateway_to(kestrel.host, "203.0.113.7") == "10.0.0.98"
    assert gateway_to(kestrel.host, UNUSED) is None
