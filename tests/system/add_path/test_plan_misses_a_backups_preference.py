"""`plan` foresees that a backup's lowered LOCAL_PREF rises again (bug 643).

While an import rule makes an iBGP route win, our eBGP backup goes out below that route's own
LOCAL_PREF: at 99 to its border, and at 0 to others. Without the rule the same route is best, and
goes out at 200.
"""

from harness import wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX = "192.0.2.0/24"


def check(network: Network, sends_backup: bool) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[[policy.raise]]\nset_preference = 250\n"
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    border = Speaker(network, 64500).attach(kestrel, None, send_backup=sends_backup,
                                            **{"import": "raise"})
    other = Speaker(network, 64500).attach(kestrel, None, send_backup=sends_backup)
    start_with(kestrel, peer, border, other)
    peer.announce(PREFIX)
    border.announce(PREFIX, path=[64502])
    wait_equal(lambda: len(kestrel.query("show", "offers")), 2)
    wait_equal(kestrel.routes, {PREFIX: (64502,)})  # a beaten route may stay for a moment
    if sends_backup:
        wait_equal(lambda: [it.wait_route(PREFIX).value(wire.LOCAL_PREF) for it in (border, other)],
                   [wire.u32(99), wire.u32(0)])

    del kestrel.neighbors[1]["import"]
    kestrel.write_config()
    plan = kestrel.query("plan")
    kestrel.reload()
    for it in border, other:
        wait_equal(lambda: it.wait_route(PREFIX).value(wire.LOCAL_PREF), wire.u32(200))
        assert sum(line["advertised_gained"] + line["advertised_changed"]
                   for line in plan if line.get("name") == it.address) == 1


def test_plan_misses_a_backups_preference(network: Network) -> None:
    check(network, sends_backup=True)


def test_plan_misses_a_backups_preference_control(network: Network) -> None:
    check(network, sends_backup=False)
