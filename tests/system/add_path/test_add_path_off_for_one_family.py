"""An FRR with ADD-PATH off in one family still expects path identifiers in the other."""

import pytest

from harness.border import OTHER, PREFIX, PREFIX6
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.frr import Frr
from harness.waiting import wait_equal


@pytest.mark.parametrize("version", [4, 6])
def test_add_path_off_for_one_family(network: Network, version: int) -> None:
    kestrel = Kestrel(network, originate=[PREFIX, OTHER, PREFIX6])
    frr = Frr(network, 64501)
    frr.start(kestrel)
    frr.command("configure", "router bgp 64501", f"address-family ipv{version} unicast",
                f"neighbor {kestrel.address} disable-addpath-rx")
    kestrel.add_neighbor(frr, "customer", add_path="send")
    kestrel.start()
    wait_equal(lambda: set(frr.routes()), {PREFIX, OTHER, PREFIX6})
    kestrel.assert_never_reset(frr)
