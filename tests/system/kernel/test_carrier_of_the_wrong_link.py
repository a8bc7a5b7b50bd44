"""A lost carrier ends the sessions that run over that link, and no others."""

import time

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


def connect(router: Kestrel, other: Kestrel, ours: str, theirs: str) -> None:
    router.neighbors.append({"address": theirs, "asn": other.asn, "relationship": "peer"})
    other.neighbors.append({"address": ours, "local_address": theirs, "asn": router.asn,
                            "relationship": "peer"})
    other.start()
    router.start()
    wait_equal(lambda: router.query("show", "neighbors")[0]["state"], "established")


def flaps_soon(router: Kestrel) -> int:
    time.sleep(3)
    neighbor = router.query("show", "neighbors")[0]
    print(neighbor["last_error"])
    return int(neighbor["flaps"])


def unrelated_link(network: Network, triggered: bool) -> None:
    """The session is routed over eth0. Another link has a subnet around the neighbor's address."""
    router, other = Kestrel(network, 64500), Kestrel(network, 64501)
    router.more_config = "[fib]\n"
    cable = Cable(1, router.host, network.host())
    router.host.ip(f"address add 172.16.9.1/{12 if triggered else 24} dev cable1",
                   f"route add 172.31.0.2/32 via {other.host.ipv4}")
    other.host.ip("address add 172.31.0.2/32 dev lo")
    connect(router, other, router.host.ipv4, "172.31.0.2")
    cable.far.set_up(False)
    assert flaps_soon(router) == 0


def address_goes_first(network: Network, triggered: bool) -> None:
    """The address is removed and then the link is set down, in the order of `ifdown`."""
    router, other = Kestrel(network, 64500), Kestrel(network, 64501)
    cable = Cable(1, router.host, other.host)
    connect(router, other, cable.near.ipv4, cable.far.ipv4)
    if triggered:
        router.host.ip(f"address delete {cable.near.ipv4}/24 dev cable1")
    router.host.ip("link set cable1 down")
    assert flaps_soon(router) == 1


def device_route(network: Network, triggered: bool) -> None:
    """Each end has a /32, and a device route to the other. The trigger is having no [fib]."""
    router, other = Kestrel(network, 64500), Kestrel(network, 64501)
    router.more_config = "" if triggered else "[fib]\n"
    cable = Cable(1, router.host, other.host)
    for host, here, there in [(router.host, 1, 2), (other.host, 2, 1)]:
        host.ip(f"address add 172.31.0.{here}/32 dev cable1",
                f"route add 172.31.0.{there}/32 dev cable1 src 172.31.0.{here}")
    connect(router, other, "172.31.0.1", "172.31.0.2")
    cable.far.set_up(False)
    assert flaps_soon(router) == 1


CASES = {case.__name__: case for case in (unrelated_link, address_goes_first, device_route)}


@pytest.mark.parametrize("case", CASES)
def test_carrier_of_the_wrong_link(network: Network, case: str) -> None:
    CASES[case](network, True)


@pytest.mark.parametrize("case", CASES)
def test_carrier_of_the_wrong_link_control(network: Network, case: str) -> None:
    CASES[case](network, False)


def test_a_session_does_not_stay_with_an_idle_link_that_it_once_fell_on(network: Network) -> None:
    """As a container bridge's subnet catches the neighbor while its own route is gone."""
    router, other = Kestrel(network, 64500), Kestrel(network, 64501)
    router.more_config = "[fib]\n"
    cable = Cable(1, router.host, network.host())
    route = f"172.31.0.2/32 via {other.host.ipv4}"
    router.host.run("sysctl", "net.ipv6.conf.cable1.disable_ipv6=1")
    router.host.ip("address add 172.16.9.1/12 dev cable1", f"route add {route}")
    cable.far.set_up(False)
    other.host.ip("address add 172.31.0.2/32 dev lo")
    connect(router, other, router.host.ipv4, "172.31.0.2")
    for verb in ("delete", "add"):
        router.host.ip(f"route {verb} {route}")
        time.sleep(1)
    cable.far.set_up(True)
    time.sleep(1)
    cable.far.set_up(False)
    assert flaps_soon(router) == 0
