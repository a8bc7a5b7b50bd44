"""`plan` names a range that the file enables, as it names one that the file adds."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker

PREFIX, RANGE = "12.0.0.0/24", "10.0.0.0/24"


def open_range(network: Network, was_listed: bool) -> None:
    kestrel, caller = Kestrel(network, originate=PREFIX), Speaker(network, 64501)
    entry = {"range": RANGE, "asn": 64501, "relationship": "customer"}
    kestrel.neighbors = [entry | {"enabled": False}] if was_listed else []
    kestrel.start()
    kestrel.neighbors = [entry]
    kestrel.write_config()
    plan = kestrel.ctl("plan")
    kestrel.reload()
    caller.connect(kestrel)
    caller.wait_route(PREFIX)
    assert RANGE in plan


def test_plan_misses_an_enabled_range(network: Network) -> None:
    open_range(network, True)


def test_plan_misses_an_enabled_range_control(network: Network) -> None:
    open_range(network, False)


@pytest.mark.parametrize("change, fates", [({"enabled": False}, ["closed"]),
                                           ({"asn": 64502}, ["removed", "added"])])
def test_plan_names_a_range_that_shuts_its_callers_out(network: Network, change: dict[str, object],
                                                       fates: list[str]) -> None:
    kestrel = Kestrel(network)
    kestrel.neighbors = [{"range": RANGE, "asn": 64501, "relationship": "customer"}]
    kestrel.start()
    kestrel.neighbors[0] |= change
    kestrel.write_config()
    assert [line["session"] for line in kestrel.query("plan") if line.get("name") == RANGE] == fates
