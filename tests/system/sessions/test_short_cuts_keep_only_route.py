"""Cuts that are shorter than an operator's own BFD times withdraw no route."""

import time

from harness import wire
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird_daemon import bird_config, start_bird
from harness.speaker import Connection, Speaker
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"
KEEPALIVE = wire.message(wire.KEEPALIVE)


def site_with_a_provider(network: Network, its_times: str,
                         **keys: object) -> tuple[Kestrel, Connection]:
    """The provider's BFD is BIRD's, and the test sends its keepalives."""
    site = Kestrel(network, hold_time=15)
    provider = Speaker(network, 64501).attach(site, "provider", bfd=True, **keys)
    site.start()
    line = provider.dial_until_greeted(site)
    line.send(provider.open_message() + KEEPALIVE + provider.announcement([PREFIX]))
    start_bird(provider.host, bird_config(provider.host, f"""protocol bfd {{
        interface "*" {{ {its_times} }}; neighbor {site.address}; }}"""))

    def bfd_state() -> object:
        line.send(KEEPALIVE)
        return site.neighbor(provider)["bfd"]
    wait_equal(bfd_state, "up")
    time.sleep(1)
    return site, line


def test_a_cut_follows_each_keepalive(network: Network) -> None:
    site, line = site_with_a_provider(network, "interval 2500 ms; multiplier 20;",
                                      bfd_interval_ms=2500, bfd_multiplier=20)
    for _ in range(4):
        line.send(KEEPALIVE)
        time.sleep(0.3)
        with dropping(site.host, ""):
            time.sleep(2.2)
        time.sleep(2.5)
    assert site.summary()["changes"] == 1


def test_the_times_are_set_at_the_neighbor(network: Network) -> None:
    site, _ = site_with_a_provider(
        network, "min tx interval 300 ms; multiplier 30; min rx interval 3000 ms;")
    with dropping(site.host, ""):
        time.sleep(2.2)
    assert site.summary()["changes"] == 1
