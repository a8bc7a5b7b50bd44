"""`plan` foresees that a stale route does not yield to a worse backup (bug 815)."""

import time

import pytest

from harness.graceful import GracefulSpeaker
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "20.0.0.0/24"


@pytest.mark.parametrize("send_backup", [
    pytest.param(True, id="trigger", marks=known_race("bug 815")),
    pytest.param(False, id="control")])
def test_plan_names_the_routes_that_move(network: Network, send_backup: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = '[[policy.none]]\nthen = "reject"\n'
    inner = Speaker(network, 64500).attach(kestrel, None, send_backup=send_backup,
                                           **{"import": "none"})
    customer = GracefulSpeaker(network, 64501, kestrel, "customer")
    start_with(kestrel, inner, customer)
    customer.send_table(PREFIX)
    inner.announce(PREFIX, path=(64502, 64501))
    wait_equal(lambda: [kestrel.neighbor(one)["received"] for one in (inner, customer)], [1, 1])
    customer.disconnect()
    wait_equal(lambda: kestrel.neighbor(customer)["stale"], 1)

    del kestrel.neighbors[0]["import"]
    kestrel.write_config()
    planned = [line["to"] for line in kestrel.query("plan") if line["kind"] == "route"]
    kestrel.reload()
    wait_equal(lambda: kestrel.neighbor(inner)["accepted"], 1)
    time.sleep(2)  # a router with a restarting neighbor never counts as settled
    source = kestrel.query("show", "routes")[0]["neighbor"]
    with symptom():
        assert planned == ([] if source == customer.address else [source])
