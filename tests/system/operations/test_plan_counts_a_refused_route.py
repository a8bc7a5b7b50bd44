"""`plan` knows that a route which the kernel refuses is not advertised (bug 812)."""

import pytest

from harness.border import OTHER, PREFIX, Border
from harness.kestrel import Record
from harness.network import Network
from harness.waiting import wait_equal


def start(network: Network, is_refused: bool = True, **customers_keys: object) -> Border:
    border = Border(network)
    border.kestrel.neighbors[2].update(customers_keys)
    border.kestrel.more_config += ('[[policy.nothing]]\nthen = "reject"\n'
                                   "[[policy.longer]]\nprepend = 1\n")
    if is_refused:
        border.host.ip(f"route add {OTHER} via 10.0.0.80 metric 35")
    border.start()
    border.first.announce(PREFIX, OTHER)
    wait_equal(lambda: set(border.kestrel.routes()), {PREFIX, OTHER})
    wait_equal(lambda: border.kestrel.summary()["kernel_refused"], int(is_refused))
    return border


def plan(border: Border, kind: str) -> list[Record]:
    border.kestrel.write_config()
    return [line for line in border.kestrel.query("plan") if line["kind"] == kind]


@pytest.mark.parametrize("is_refused, count", [(True, 1), (False, 2)], ids=["trigger", "control"])
@pytest.mark.parametrize("before, after, field", [
    ([], "nothing", "advertised_lost"), ("nothing", [], "advertised_gained"),
    ([], "longer", "advertised_changed")], ids=["lost", "gained", "altered"])
def test_it_is_not_counted(network: Network, is_refused: bool, count: int, before: object,
                           after: object, field: str) -> None:
    border = start(network, is_refused, export=before)
    border.kestrel.neighbors[2]["export"] = after
    assert [line[field] for line in plan(border, "neighbor")] == [count]
    assert plan(border, "unknown") == []


def test_its_successors_fate_is_not_known(network: Network) -> None:
    border = start(network)
    border.second.announce(OTHER, path=(64502, 64510))
    wait_equal(lambda: border.kestrel.neighbor(border.second)["accepted"], 1)
    border.kestrel.neighbors[0]["import"] = "nothing"
    assert ["kernel now refuses" in line["what"] for line in plan(border, "unknown")] == [True]
