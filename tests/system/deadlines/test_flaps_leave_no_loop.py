"""Bursts of flaps are not taken for an oscillation, whose cure could make a loop (promise 3).

The interior is a line: west -30- middle -10- core -10- east. Those four are a full mesh, and core
also reflects to an access router. There are no MEDs, and nothing can oscillate.
"""

import itertools
import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
WEST, EAST = "10.9.0.1", "10.9.0.2"


def gateway(router: Kestrel) -> str:
    words = router.host.attempt("ip", "route", "get", "192.0.2.1").stdout.split()
    return words[words.index("via") + 1] if "via" in words else ""


@pytest.mark.parametrize("bursts", [pytest.param((12,), id="control"),
                                    pytest.param((9, 3), id="trigger")])
def test_flaps_leave_no_loop(network: Network, bursts: tuple[int, ...]) -> None:
    west, middle, core, east = routers = [Kestrel(network) for _ in range(4)]
    for one, other in itertools.permutations(routers, 2):
        one.add_neighbor(other, None, **({"export": "loopback"} if one in (west, east) else {}))
    for border, loopback in ((west, WEST), (east, EAST)):
        border.host.ip(f"address add {loopback}/32 dev lo")
        border.more_config = f'[[policy.loopback]]\nset_next_hop = "{loopback}"\n'
    middle.more_config = core.more_config = "[fib]\n"
    middle.host.ip(f"route add {WEST} via {west.address} metric 30",
                   f"route add {EAST} via {core.address} metric 20")
    core.host.ip(f"route add {WEST} via {middle.address} metric 40",
                 f"route add {EAST} via {east.address} metric 10")
    access = Speaker(network, 64500).attach(core, None, reflector_client=True)
    steady = Speaker(network, 64501).attach(west, "provider")
    flapping = Speaker(network, 64502).attach(east, "provider")
    middle.start()
    for router, speaker in ((core, access), (west, steady), (east, flapping)):
        start_with(router, speaker)
    for one, other in itertools.permutations(routers, 2):
        one.wait_established(other)
    steady.announce(PREFIX)
    flapping.announce(PREFIX)
    wanted = {"middle": core.address, "core": east.address}

    def gateways() -> dict[str, str]:
        return {"middle": gateway(middle), "core": gateway(core)}

    wait_equal(gateways, wanted)
    time.sleep(11)
    for flaps in bursts:
        for _ in range(flaps):
            flapping.withdraw(PREFIX)
            time.sleep(1)
            flapping.announce(PREFIX)
            time.sleep(1)
        time.sleep(6)
    try:
        wait_equal(gateways, wanted, patience=90)
    finally:
        print(f"middle is {middle.address}, core is {core.address}; they forward to {gateways()}")
        print(core.ctl("explain", PREFIX))
