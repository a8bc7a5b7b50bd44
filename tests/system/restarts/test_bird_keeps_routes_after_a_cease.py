"""Bug 884: a BIRD with `bfd graceful` may take our Cease for a restart, and keep our routes."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers.bird import Bird
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"
OPTIONS = "graceful restart on; bfd graceful; # the harness starts BFD if it sees: bfd on\n"


@known_race("bug 884")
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
    time.sleep(4)

    if command == "stop":
        kestrel.more_config += "metric = 40\n"
        kestrel.write_config()
        kestrel.stop()
    else:
        for bird in birds:
            kestrel.ctl(command, bird.address)
    time.sleep(15)
    keepers = sum(PREFIX in bird.routes() for bird in birds)
    with symptom():
        assert keepers == 0
