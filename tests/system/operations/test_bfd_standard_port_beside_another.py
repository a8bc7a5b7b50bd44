"""Two routers that name their BFD ports, as docs/links.md says, have BFD, whichever those are."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


def meet(network: Network, ports: tuple[int, int], is_routed: bool) -> None:
    routers = [Kestrel(network, 64501 + index, bfd_port=port) for index, port in enumerate(ports)]
    if is_routed:
        for index, router in enumerate(routers):
            router.address = f"10.9.9.{index + 1}"
        for router, other in routers, routers[::-1]:
            router.host.ip(f"address add {router.address}/32 dev lo",
                           f"route add {other.address}/32 via {other.host.ipv4}")
    for router, other in routers, routers[::-1]:
        router.add_neighbor(other, "peer", local_address=router.address, bfd=True,
                            bfd_port=other.settings["bfd_port"])
        router.start()

    def states() -> list[tuple[str, str]]:
        return [(line["state"], line["bfd"]) for router in routers
                for line in router.query("show", "neighbors")]

    wait_equal(states, [("established", "up")] * 2, patience=12)


@pytest.mark.parametrize("is_routed", [False, True])
def test_bfd_standard_port_beside_another(network: Network, is_routed: bool) -> None:
    meet(network, (3784, 3785), is_routed)


@pytest.mark.parametrize("is_routed", [False, True])
@pytest.mark.parametrize("ports", [(3786, 3785), (3784, 3784)])
def test_bfd_standard_port_beside_another_control(network: Network, ports: tuple[int, int],
                                                  is_routed: bool) -> None:
    meet(network, ports, is_routed)


def test_writing_out_the_standard_port_keeps_bfd_up_beside_our_own(network: Network) -> None:
    kestrel, other = Kestrel(network, bfd_port=3785), Kestrel(network, 64501)
    entry = kestrel.add_neighbor(other, "peer", bfd=True)
    other.add_neighbor(kestrel, "peer", bfd=True, bfd_port=3785)
    other.start()
    kestrel.start()

    def states() -> list[str]:
        return [kestrel.neighbor(other)["bfd"], other.neighbor(kestrel)["bfd"]]

    wait_equal(states, ["up", "up"])
    for kestrel.neighbors in [entry | {"bfd_port": 3784}], [entry]:
        kestrel.reload()
        end = time.monotonic() + 1.5
        while time.monotonic() < end:
            assert states() == ["up", "up"]
