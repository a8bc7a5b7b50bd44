"""Counts the prefixes that loop or flap in random networks with `send_backup` and random rules.

Copy it into tests/system, and give it to `pytest -n 8 -rP`.
"""

import itertools
import random
import time

import pytest

from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker

PREFIXES = [f"20.0.{n}.0/24" for n in range(200)]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kind, ruled", [("mesh", "one"), *itertools.product(
    ["reflectors", "add_path"], ["one", "alike", "unlike"])])
def test_count(network: Network, kind: str, ruled: str, seed: int) -> None:
    """`ruled` says which reflectors have rules: one, both with the same, or both with their own."""
    dice = random.Random(seed)

    def rules(router: Kestrel, share: float, values: tuple[int, ...]) -> str:
        name = f"p{dice.getrandbits(32)}"
        for value in values:
            chosen = dice.sample(PREFIXES, int(share * len(PREFIXES)))
            router.more_config += f"[[policy.{name}]]\nif.prefix = {chosen}\n"
            router.more_config += f"set_preference = {value}\n"
        return name
    borders = [Kestrel(network) for _ in range(3)]
    reflectors = [Kestrel(network, cluster_id="10.9.9.9") for _ in range(2 * (kind != "mesh"))]
    exits = [Speaker(network, 64501 + at).attach(border, "provider",
                                                 **{"import": rules(border, 0.2, (50, 150))})
             for at, border in enumerate(borders)]
    for one, other in itertools.permutations(borders, 2) if kind == "mesh" else ():
        keys = one.add_neighbor(other, None, send_backup=True)
        if one is borders[0]:
            keys["import"] = rules(one, 0.3, (200,))
    for reflector in reflectors:
        if ruled == "alike":
            dice.seed(-seed - 100)
        for border in borders:
            keys = reflector.add_neighbor(border, None, reflector_client=True,
                                          add_path="send" if kind == "add_path" else "off")
            if ruled != "one" or reflector is reflectors[0]:
                keys["import"] = rules(reflector, 0.15, (200, 250))
            border.add_neighbor(reflector, None, send_backup=True, add_path="receive")
    routers = borders + reflectors
    for router in routers:
        router.start()
    for link, border in zip(exits, borders):
        link.connect(border)
        for prefix in PREFIXES:
            link.announce(prefix, path=(link.asn,) * dice.randint(1, 3))
        end_table(link)
    time.sleep(45)

    def hops() -> dict[tuple[str, str], str]:
        return {(it.address, route["prefix"]): route["next_hop"]
                for it in routers for route in it.query("show", "routes")}
    looks = [hops() for _ in range(30) if not time.sleep(0.1)]
    flaps = {key[1] for look in looks for key in look if look[key] != looks[0].get(key)}

    def loops(prefix: str, at: str) -> bool:
        for _ in range(4):
            at = looks[0].get((at, prefix), "")
        return at != ""
    lasting = [prefix for prefix in set(PREFIXES) - flaps
               if any(loops(prefix, border.address) for border in borders)]
    print(f"RESULT {kind}, {ruled}: {len(lasting)} loop, {len(flaps)} flap")
