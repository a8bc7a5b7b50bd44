"""An own prefix must not cut off a neighbor inside it that the default route reaches."""

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Network
from harness.traffic import make_router
from harness.waiting import wait_equal

OWN, FAR = "203.0.113.0/24", "203.0.113.250"


def play(network: Network, kind: str, originates: bool) -> None:
    """The default route leads to a core router, and no provider or peer is configured."""
    core = network.host()
    kestrel = Kestrel(network, 64500)
    far = Kestrel(network, 64500 if kind == "internal" else 64501, originate=["198.51.100.0/24"])
    make_router(core)
    cable = Cable(1, core, far.host)
    far.host.ip("link del eth0", f"address add {FAR}/32 dev lo",
                f"route add default via {cable.near.ipv4}")
    core.ip(f"route add {FAR} via {cable.far.ipv4}")
    kestrel.host.ip(f"route add default via {core.ipv4}")
    kestrel.more_config = "[fib]\n"
    where = {"range": "203.0.113.248/29"} if kind == "range" else {"address": FAR}
    kestrel.neighbors.append(
        {**where, "asn": far.asn, **({} if kind == "internal" else {"relationship": "customer"})})
    far.add_neighbor(kestrel, None if kind == "internal" else "provider", local_address=FAR)
    kestrel.settings["originate"] = [OWN] if originates else []
    kestrel.start()
    far.start()
    try:
        wait_equal(lambda: "198.51.100.0/24" in kestrel.routes()
                   and far.summary()["suspicions"] == 0 and bool(kestrel.summary()["settled"]),
                   True, 20)
    finally:
        print(kestrel.ctl("show", "neighbors"), kestrel.host.run("ip", "route"))


@pytest.mark.parametrize("kind", ["internal", "range"])
def test_own_prefix_takes_internal_neighbor(network: Network, kind: str) -> None:
    play(network, kind, originates=True)


@pytest.mark.parametrize("kind, originates",
                         [("internal", False), ("range", False), ("customer", True)])
def test_own_prefix_takes_internal_neighbor_control(network: Network, kind: str,
                                                    originates: bool) -> None:
    play(network, kind, originates)
