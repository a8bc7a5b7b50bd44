"""`plan`, `drain`, `show unexported` and `changed` in states that they once overlooked."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for

PREFIX = "11.0.0.0/24"
GRACEFUL_SHUTDOWN = wire.u16(65535, 0)


def planned(kestrel: Kestrel, field: str) -> int:
    kestrel.write_config()
    return sum(line[field] for line in kestrel.query("plan") if line["kind"] == "neighbor")


@pytest.mark.parametrize("limit", [1, 2, 3])
def test_plan_knows_whether_a_quarantine_ends(network: Network, limit: int) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=2)
    start_with(kestrel, customer)
    customer.announce(PREFIX, "12.0.0.0/24", "13.0.0.0/24")
    assert customer.wait_notification() == wire.Notification(6, 1)
    customer.connect(kestrel)
    customer.announce(PREFIX)
    wait_equal(lambda: kestrel.neighbor(customer)["received"], 1)
    kestrel.neighbors[0]["max_prefixes"] = limit
    foreseen = planned(kestrel, "accepted_gained")
    kestrel.reload()
    wait_equal(lambda: len(kestrel.routes()), foreseen, patience=10)


def test_plan_of_the_same_file_during_a_drain(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    provider.announce(PREFIX, path=(64502, 64501))
    wait_for(kestrel.routes, "the backup")
    customer.announce(PREFIX)
    provider.wait_route(PREFIX)
    with ThreadPoolExecutor() as pool:
        pool.submit(kestrel.attempt, "drain", customer.address, "--wait", "8")
        wait_equal(lambda: provider.wait_route(PREFIX).value(wire.COMMUNITIES), GRACEFUL_SHUTDOWN)
        lost = planned(kestrel, "advertised_lost")
        kestrel.ctl("enable", customer.address)
    assert lost == 0


def test_a_sibling_sees_a_drain_before_it_loses_the_route(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    near, far = (Speaker(network, asn).attach(kestrel, "sibling") for asn in (64502, 64503))
    start_with(kestrel, customer, near, far)
    far.announce(PREFIX, path=(64503, 7, 64501), more={wire.OTC: wire.u32(7)})
    near.wait_route(PREFIX)
    customer.announce(PREFIX)
    wait_equal(near.routes, {PREFIX: (64500, 64501)})
    undrained = near.wait_route(PREFIX)
    with ThreadPoolExecutor() as pool:
        pool.submit(kestrel.attempt, "drain", customer.address, "--wait", "8")
        wait_for(lambda: "draining" in kestrel.log(), "the drain")
        kestrel.wait_settled()
        wait_for(lambda: near.session.routes.get(PREFIX) is not undrained, "the sibling's UPDATE")
        route = near.wait_route(PREFIX)
        kestrel.ctl("enable", customer.address)
    # It may not pass the far sibling's transit route on to its providers.
    assert (route.path, route.value(wire.COMMUNITIES)) == ((64500, 64501), GRACEFUL_SHUTDOWN)


def test_unexported_has_a_prefix_whose_best_route_is_the_neighbors(network: Network) -> None:
    kestrel = Kestrel(network)
    customer = Speaker(network, 64501).attach(kestrel, "customer")
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    start_with(kestrel, customer, provider)
    provider.announce(PREFIX)
    customer.wait_route(PREFIX)
    customer.announce(PREFIX, "12.0.0.0/24")
    customer.wait_withdrawn(PREFIX)
    assert kestrel.paths("unexported", customer.address) == {PREFIX: (64502,)}


def test_a_new_reason_code_is_a_change(network: Network) -> None:
    kestrel = Kestrel(network)
    Speaker(network, 64501).attach(kestrel, "peer", **{"import": "nothing"})
    kestrel.more_config = "[policy]\nnothing = {then = 'reject', reason_code = 'one'}"
    kestrel.start()
    kestrel.more_config = kestrel.more_config.replace("one", "other")
    kestrel.write_config()
    assert [kestrel.query("reload")[0]["changed"] for _ in range(2)] == [True, False]


def about_to_load_a_large_rpki_file(network: Network, room_mib: int) -> Kestrel:
    kestrel = Kestrel(network)
    for name, count in (("small", 1), ("large", 500_000)):
        kestrel.host.write(f"{name}.json", json.dumps({"roas": [
            {"asn": 9, "prefix": tables.prefix(n), "maxLength": 24} for n in range(count)]}))
    kestrel.more_config = "[rpki]\nfile = 'small.json'"
    kestrel.start()
    kestrel.wait_settled()
    kestrel.leave_memory(room_mib << 20)
    kestrel.more_config = "[rpki]\nfile = 'large.json'"
    kestrel.write_config()
    return kestrel


@pytest.mark.memory
@pytest.mark.parametrize("room_mib", [20, 40, 60, 200])
def test_a_reload_succeeds_only_with_its_rpki_file(network: Network, room_mib: int) -> None:
    kestrel = about_to_load_a_large_rpki_file(network, room_mib)
    has_failed = kestrel.attempt("reload").returncode != 0
    assert [source["records"] for source in kestrel.query("show", "rpki")] == [
        1 if has_failed else 500_000]


@pytest.mark.memory
@pytest.mark.parametrize("room_mib", [68, 200])
def test_plan_passes_only_an_rpki_file_that_fits(network: Network, room_mib: int) -> None:
    kestrel = about_to_load_a_large_rpki_file(network, room_mib)
    plan, reload = kestrel.attempt("plan"), kestrel.attempt("reload")
    assert (plan.returncode == 0) == (reload.returncode == 0)
