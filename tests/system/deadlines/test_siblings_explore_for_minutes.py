"""Among siblings, a withdrawn or dead prefix leaves every table within 60 s.

100 routers, each an AS with 8 to 40 neighbors, give each other transit. One of them has two
prefixes, and withdraws them or is killed. The control has the same sessions as customers and
providers.
"""

import json
import random
import time

import pytest

from harness.network import Network
from harness.paths import KESTRELCTL, KESTRELD
from harness.waiting import wait_for

pytestmark = pytest.mark.heavy

ROUTERS, LINKS, MOST_NEIGHBORS = 100, 8, 40
PREFIXES = ["192.0.2.0/24", "198.51.100.0/24"]


def make_mesh(routers: int) -> list[list[int]]:
    dice = random.Random(1)
    neighbors: list[list[int]] = []
    for number in range(routers):
        free = [other for other in range(number) if len(neighbors[other]) < MOST_NEIGHBORS]
        neighbors.append(dice.sample(free, min(LINKS, len(free))))
        for other in neighbors[number]:
            neighbors[other].append(number)
    return neighbors


def routers_with_a_dead_route(network: Network, are_siblings: bool, loss: str,
                              add_path: str = "off", routers: int = ROUTERS) -> tuple[int, int]:
    """After 60 s at most, with the number of routes sent until then.

    Half of the sessions have this `add_path`, and the others have catalogs.
    """
    host, neighbors, origin = network.host(), make_mesh(routers), routers - 1

    def write_config(number: int, prefixes: list[str]) -> str:
        text = (f'[router]\nasn = {1000 + number}\nid = "127.1.0.{number + 1}"\n'
                f'listen = "127.1.0.{number + 1}:179"\ncontrol = "{host.folder}/{number}.sock"\n'
                f"originate = {json.dumps(prefixes)}\n")
        for other in neighbors[number]:
            role = "sibling" if are_siblings else "provider" if other < number else "customer"
            mode = "off" if (number + other) % 2 else add_path
            text += (f'[[neighbor]]\naddress = "127.1.0.{other + 1}"\nasn = {1000 + other}\n'
                     f'local_address = "127.1.0.{number + 1}"\nrelationship = "{role}"\n'
                     f'add_path = "{mode}"\n'
                     "bfd = false\n")  # no link is cut
        return str(host.write(f"{number}.toml", text))

    def summaries() -> list[dict[str, int]]:
        answers = (host.attempt(KESTRELCTL, "--socket", f"{host.folder}/{number}.sock", "--json",
                                "show", "summary") for number in range(routers) if number != origin)
        return [json.loads(answer.stdout or "{}") for answer in answers]

    configs = [write_config(number, PREFIXES * (number == origin)) for number in range(routers)]
    daemons = [host.start([KESTRELD, "--config", config]) for config in configs]
    wait_for(lambda: all(row and row["settled"] and row["established"] == row["neighbors"]
                         and row["routes"] == len(PREFIXES) for row in summaries()), "the start")
    time.sleep(5)
    sent_before = sum(row["prefixes_sent"] for row in summaries())

    if loss == "kill":
        daemons[origin].kill()
        daemons[origin].wait()
    else:
        write_config(origin, [])
        host.run(KESTRELCTL, "--socket", f"{host.folder}/{origin}.sock", "reload")
    began = time.monotonic()
    while True:
        time.sleep(3)
        is_overdue = time.monotonic() > began + 60
        rows = summaries()
        holders = sum(row["routes"] > 0 for row in rows)
        if holders == 0 or is_overdue:
            return holders, sum(row["prefixes_sent"] for row in rows) - sent_before


@pytest.mark.parametrize("loss", ["withdrawal", "kill"])
def test_siblings_explore_for_minutes(network: Network, loss: str) -> None:
    holders, sent = routers_with_a_dead_route(network, True, loss)
    assert holders == 0, f"after 60 s {holders} routers still have a route, and {sent} were sent"


def test_siblings_with_add_path_explore_for_minutes(network: Network) -> None:
    assert routers_with_a_dead_route(network, True, "withdrawal", "both", 200)[0] == 0


@pytest.mark.parametrize("loss", ["withdrawal", "kill"])
def test_siblings_explore_for_minutes_control(network: Network, loss: str) -> None:
    assert routers_with_a_dead_route(network, False, loss)[0] == 0
