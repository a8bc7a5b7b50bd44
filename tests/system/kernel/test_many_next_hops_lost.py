"""A route server with 200 members or their link is lost, or the daemon stops, beside a full table.

Or the members are distant, have the provider for a backup, and move to another gateway at once.
Each member has one prefix that only the exchange offers. The provider offers a shorter one.
"""

import signal
import time

import pytest

from harness import tables
from harness.border import end_table, via
from harness.cable import Cable
from harness.kernel import gateway_to
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.alone

TABLE, MEMBERS = 900_000, 200
NEW_GATEWAY = "192.168.1.3"


def check(network: Network, event: str, next_hops: int) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    cable = Cable(1, kestrel.host, network.host())
    kestrel.host.ip(f"route add 10.1.0.0/16 via {cable.far.ipv4}" if event == "move" else
                    f"address add 10.1.0.1/16 dev {'cable1' if event == 'carrier' else 'eth0'}")
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    server = Speaker(network, 64502).attach(kestrel, "route-server")
    start_with(kestrel, provider, server)
    for member in range(MEMBERS):
        server.announce(f"100.64.{member}.0/24", path=[65000 + member],
                        more=via(f"10.1.1.{1 + member % next_hops}"))
    wait_equal(lambda: kestrel.summary()["kernel_routes"], MEMBERS)
    provider.announce("100.64.0.0/10")
    if event == "move":
        provider.announce(*(f"100.64.{member}.0/24" for member in range(MEMBERS)))
    provider.send(tables.announcements(provider, range(TABLE), per_set=500))
    end_table(provider)
    end_table(server)
    wait_equal(lambda: kestrel.summary()["kernel_routes"], TABLE + MEMBERS + 1, patience=120)
    kestrel.wait_settled()

    began = time.monotonic()
    if event != "stop":
        if event == "loss":
            server.disconnect()
        elif event == "move":
            kestrel.host.ip(f"route replace 10.1.0.0/16 via {NEW_GATEWAY}")
        else:
            cable.far.set_up(False)
        wait_equal(lambda: gateway_to(kestrel.host, f"100.64.{MEMBERS - 1}.1"),
                   NEW_GATEWAY if event == "move" else provider.address, patience=120)
    else:
        kestrel.process.send_signal(signal.SIGTERM)
        kestrel.process.wait(120)
    took = time.monotonic() - began
    print(f"the {event} took {took:.1f} s")
    assert took < {"loss": 5, "carrier": 5, "move": 5, "stop": 10}[event]


@pytest.mark.parametrize("event", ["loss", "carrier", "move", "stop"])
def test_many_next_hops_lost(network: Network, event: str) -> None:
    check(network, event, next_hops=MEMBERS)


@pytest.mark.parametrize("event", ["loss", "stop"])
def test_many_next_hops_lost_control(network: Network, event: str) -> None:
    check(network, event, next_hops=1)
