"""A BIRD with `bfd graceful` does not take our Cease for a restart, and drops our routes."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird import Bird
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"
OPTIONS = "graceful restart on; bfd graceful; # the harness starts BFD if it sees: bfd on\n"


@pytest.mark.parametrize("command", ["disable", "stop"])
def test_bird_drops_our_routes(network: Network, command: str) -> None:
    kestrel = Kestrel(network, graceful_restart=True, originate=[PREFIX])
    kestrel.more_config = "[fib]\n"
    birds = [Bird(network, 64501 + i, options=OPTIONS) for i in range(10)]
    for bird in birds:
        kestrel.add_neighbor(bird, "customer")
    kestrel.start()
    for bird in birds:
        bird.start(kestrel)
    for bird in birds:
        wait_equal(lambda: PREFIX in bird.routes(), True)
        wait_equal(lambda: kestrel.neighbor(bird)["bfd"], "up")

    if command == "stop":
        kestrel.more_config += "metric = 40\n"
        kestrel.write_config()
        kestrel.stop()
    else:
        for bird in birds:
            kestrel.ctl(command, bird.address)
    wait_equal(lambda: sum(PREFIX in bird.routes() for bird in birds), 0, 15)  # far from 120 s
