"""What the host's routes cannot say of a next hop, ARP does, and never an earlier run."""

from collections.abc import Callable

import pytest

from harness.border import end_table, via
from harness.cable import Cable
from harness.kernel import gateway_to, kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.traffic import doors_taken, make_router
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

PREFIX, ADDRESS, EXIT, DEFAULT_GATEWAY = "20.0.0.0/24", "20.0.0.1", "172.16.0.9", "10.0.0.254"


@pytest.mark.parametrize("end", [Kestrel.stop, Kestrel.kill])
def test_a_new_run_uses_a_default_that_has_replaced_a_specific_route(
        network: Network, end: Callable[[Kestrel], None]) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    kestrel.host.ip(f"route add default via {DEFAULT_GATEWAY}", f"route add {EXIT} via 10.0.0.9")
    reflector = Speaker(network, kestrel.asn).attach(kestrel, None)

    def start() -> None:
        start_with(kestrel, reflector)
        reflector.announce(PREFIX, path=[64510], more=via(EXIT))
        end_table(reflector)
        wait_equal(lambda: kernel_prefixes(kestrel.host), {PREFIX})

    start()
    kestrel.host.ip(f"route del {EXIT}")
    wait_equal(lambda: kernel_prefixes(kestrel.host), set())
    end(kestrel)
    start()


@pytest.mark.parametrize("has_default", [False, True])
def test_an_ipv4_subnet_at_one_end_of_an_internal_link(network: Network, has_default: bool) -> None:
    near, far = Kestrel(network, originate=[PREFIX]), Upgradable(network)
    cable = Cable(1, near.host, far.host)
    far.host.ip(f"address del {cable.far.ipv4}/24 dev cable1")
    if has_default:
        far.host.ip(f"route add default via {DEFAULT_GATEWAY}")
    make_router(near.host, PREFIX)
    for router, end in ((near, cable.far), (far, cable.near)):
        router.neighbors.append({"address": end.ipv6, "asn": router.asn})
        router.more_config = "[fib]\n"
        router.start()
    doors = {"cable": (near.host, "cable1")}
    wait_equal(lambda: doors_taken(far.host, PREFIX, doors), ({"cable"}, 0))
    far.wait_settled()
    far.upgrade()
    assert gateway_to(far.host, ADDRESS) == cable.near.ipv4


def test_a_third_party_that_is_not_on_the_link_keeps_the_default(network: Network) -> None:
    near, far = Kestrel(network, originate=[PREFIX]), Kestrel(network)
    cable = Cable(1, near.host, far.host)
    far.host.ip(f"route add default via {DEFAULT_GATEWAY}")
    near.neighbors.append({"address": cable.far.ipv6, "asn": far.asn, "export": "third"})
    near.more_config = f'[[policy.third]]\nset_next_hop = "{EXIT}"\n'
    far.neighbors.append({"address": cable.near.ipv6, "asn": near.asn})
    far.more_config = "[fib]\n"
    far.host.run("sysctl", "-qw", "net.ipv4.neigh.cable1.retrans_time_ms=20")
    near.start()
    far.start()
    wait_for(lambda: "FAILED" in far.host.run("ip", "neighbor", "show", EXIT) or None, "ARP")
    wait_equal(lambda: set(far.routes()), {PREFIX})
    assert gateway_to(far.host, ADDRESS) == DEFAULT_GATEWAY
    near.host.ip(f"address add {EXIT}/32 dev cable1")
    wait_equal(lambda: gateway_to(far.host, ADDRESS), EXIT)
