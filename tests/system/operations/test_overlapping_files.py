"""Files that renew, change and withdraw the same prefixes end as if each had come whole."""

import random

import pytest

from harness import tables
from harness.control import HeldFile, failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

PREFIXES = [tables.prefix(n) for n in range(12)]


@pytest.fixture
def kestrel(network: Network) -> Kestrel:
    kestrel = Kestrel(network)
    kestrel.start()
    return kestrel


def announced(kestrel: Kestrel) -> dict[str, str]:
    return {route["prefix"]: route["communities"][0] for route in kestrel.query("show", "routes")}


def test_the_order_of_the_commands_decides(kestrel: Kestrel) -> None:
    dice = random.Random(1)
    expected: dict[str, str] = {}
    for _ in range(40):
        held = []
        for _ in range(4):
            verb = dice.choice(["announce", "announce", "withdraw"])
            routes = {prefix: dice.choice(["1:1", "1:1", "1:2"])
                      for prefix in dice.sample(PREFIXES, dice.choice([1, 6, 12]))}
            if len(routes) > 1:
                held.append(HeldFile(kestrel, [" ".join(one) for one in routes.items()], verb))
            else:
                kestrel.ctl(verb, *routes, *(routes.values() if verb == "announce" else []))
            expected = {prefix: community for prefix, community in (expected | routes).items()
                        if verb == "announce" or prefix not in routes}
            if held and dice.random() < 0.3:
                held.pop(dice.randrange(len(held))).finish()
        for file in dice.sample(held, len(held)):
            file.finish()
        wait_equal(lambda: announced(kestrel), expected)


def test_a_lease_that_ends_while_its_renewal_is_read(kestrel: Kestrel) -> None:
    kestrel.ctl("announce", PREFIXES[0], "1:1", "--lease", "1")
    renewal = HeldFile(kestrel, [f"{PREFIXES[0]} 1:1"], "announce", "--lease", "600")
    wait_equal(lambda: announced(kestrel), {})
    kestrel.ctl("announce", PREFIXES[1], "1:2")  # which may take its place in the table
    renewal.finish()
    wait_equal(lambda: announced(kestrel), {PREFIXES[0]: "1:1", PREFIXES[1]: "1:2"})


@pytest.mark.parametrize("first, second", [("1:1", "1:2"), ("1:2", "1:1")])
def test_a_renewal_and_a_change_in_one_file(kestrel: Kestrel, first: str, second: str) -> None:
    kestrel.ctl("announce", PREFIXES[0], "1:1")
    file = kestrel.host.write("routes", f"{PREFIXES[0]} {first}\n{PREFIXES[0]} {second}")
    assert "listed twice" in failure(kestrel, "announce", "--file", str(file))
    assert announced(kestrel) == {PREFIXES[0]: "1:1"}
