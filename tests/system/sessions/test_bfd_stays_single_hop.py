"""A neighbor that is no longer on our link gets multihop BFD (docs/configuration.md, `bfd_port`).

Three routers in a triangle, and a session between loopbacks. The direct link has device routes,
as a tunnel or an unnumbered link has.
"""

import time

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.traffic import make_router
from harness.waiting import wait_equal

PREFIX = "11.0.0.0/24"


def run(network: Network, starts_direct: bool, keys: dict[str, object]) -> None:
    one = Kestrel(network, 64500, hold_time=90)
    other, third = Kestrel(network, 64501, hold_time=90, originate=PREFIX), network.host()
    one.address, other.address = "172.16.0.1", "172.16.0.2"
    direct = Cable(1, one.host, other.host)
    make_router(third)
    for router, far, number, role in ((one, other, 2, "customer"), (other, one, 3, "provider")):
        cable = Cable(number, router.host, third)
        router.host.run("sysctl", "net.ipv4.conf.all.ignore_routes_with_linkdown=1")
        router.host.ip(f"address add {router.address}/32 dev lo",
                       f"route add {far.address} dev cable1 metric 20",
                       f"route add {far.address} via {cable.far.ipv4} metric 30")
        third.ip(f"route add {router.address} via {cable.near.ipv4}")
        router.add_neighbor(far, role, local_address=router.address, **keys)

    def session() -> tuple[object, object]:
        record = one.query("show", "neighbors")[0]
        return record["state"], record["bfd"]

    if not starts_direct:
        direct.far.set_up(False)
        time.sleep(1.5)
    one.start()
    other.start()
    wait_equal(session, ("established", "up"))
    direct.far.set_up(False)
    wait_equal(lambda: one.query("show", "neighbors")[0]["established_count"], 1 + starts_direct)
    wait_equal(session, ("established", "up"))
    wait_equal(lambda: set(one.routes()), {PREFIX})

    third.run("sysctl", "net.ipv4.ip_forward=0")  # now the detour is cut silently
    wait_equal(one.routes, {}, patience=10)


@pytest.mark.parametrize("keys", [{}, {"bfd": True}], ids=["default", "on"])
def test_bfd_stays_single_hop(network: Network, keys: dict[str, object]) -> None:
    run(network, True, keys)


@pytest.mark.parametrize("keys", [{}, {"bfd": True}], ids=["default", "on"])
def test_bfd_stays_single_hop_control(network: Network, keys: dict[str, object]) -> None:
    run(network, False, keys)
