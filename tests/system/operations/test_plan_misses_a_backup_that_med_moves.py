"""`plan` foresees that `med = "always"` gives a neighbor another backup (bug 814)."""

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def plan_and_reload(network: Network, is_backup: bool) -> None:
    kestrel = Kestrel(network)
    first, second = (Speaker(network, asn).attach(kestrel, "provider") for asn in (64501, 64502))
    border = Speaker(network, 64500).attach(kestrel, None, send_backup=True)
    start_with(kestrel, first, second, border)
    first.announce(PREFIX, more={wire.MED: wire.u32(10)})
    second.announce(PREFIX, more={wire.MED: wire.u32(5)})
    if is_backup:
        border.announce(PREFIX, path=(64503,), more={wire.LOCAL_PREF: wire.u32(200)})
    wait_equal(lambda: len(kestrel.query("show", "route", PREFIX)), 3 if is_backup else 2)
    kestrel.wait_settled()
    wait_equal(border.routes, {PREFIX: (64501,)})
    kestrel.settings["med"] = "always"
    kestrel.write_config()
    plan = kestrel.query("plan")
    kestrel.reload()
    wait_equal(border.routes, {PREFIX: (64502,)})
    altered = [line["advertised_changed"] for line in plan if line["kind"] == "neighbor"]
    assert altered == [1]


def test_plan_misses_a_backup_that_med_moves(network: Network) -> None:
    plan_and_reload(network, True)


def test_plan_misses_a_backup_that_med_moves_control(network: Network) -> None:
    plan_and_reload(network, False)
