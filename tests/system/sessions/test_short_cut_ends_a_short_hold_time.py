"""With the least hold time, a cut of under a third of it ends no session with BIRD."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.peers.bird import Bird

HOLD_TIME = 3
NEIGHBORS = 16
CUTS = 5  # for each, since the outcome depends on the phase


@known_race("bug 912")
def test_a_third_of_the_hold_time(network: Network) -> None:
    kestrel = Kestrel(network, 64500, hold_time=HOLD_TIME)
    birds = [Bird(network, 64501 + index) for index in range(NEIGHBORS)]
    for bird in birds:
        kestrel.add_neighbor(bird, "customer")
    kestrel.start()
    for bird in birds:
        bird.start(kestrel)
    kestrel.wait_established(*birds)

    def errors_after_cuts(bird: Bird) -> list[str]:
        port = "port" + bird.address.rpartition(".")[2]
        for _ in range(CUTS):
            time.sleep(2 + random.random())
            before = kestrel.neighbor(bird)["flaps"]
            began = time.monotonic()
            network.switch.ip(f"link set {port} nomaster")
            time.sleep(max(0.0, began + 0.3 * HOLD_TIME - time.monotonic()))
            network.switch.ip(f"link set {port} master switch")
            was_short = time.monotonic() - began < HOLD_TIME / 3
            time.sleep(4)
            after = kestrel.neighbor(bird)
            if was_short and after["flaps"] > before:
                return [after["last_error"]]
        return []

    with ThreadPoolExecutor(NEIGHBORS) as pool:
        errors: list[str] = sum(pool.map(errors_after_cuts, birds), [])
    with symptom():
        assert errors == []
