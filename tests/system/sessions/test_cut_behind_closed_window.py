"""Behind a window that is already closed, a cut takes about 3 s to notice."""

import signal
import time

from harness import tables
from harness.firewall import dropping
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Command, Network
from harness.old_kernel import ON_AN_OLD_KERNEL
from harness.speaker import Speaker
from harness.waiting import wait_for

UNPRIVILEGED = ["setpriv", "--bounding-set", "-net_admin", "--inh-caps", "-net_admin"]


def run(network: Network, kernel: Command, closed_for: float = 9, limit: float = 8) -> None:
    near = Kestrel(network, hold_time=90)  # docs/links.md advises a longer one for that kernel
    far = Kestrel(network, 64502, hold_time=90, route_groups=False)
    feed = Speaker(network, 64501).attach(near, "provider")
    near.add_neighbor(far, "customer")
    far.add_neighbor(near, "provider")
    table = tables.announcements(feed, range(100_000), per_set=10)
    far.start()
    near.start(kernel)
    feed.connect(near)
    near.wait_established(far)

    far.process.send_signal(signal.SIGSTOP)
    feed.send(table)
    time.sleep(closed_for)
    assert "persist" in near.host.run("ss", "-Htno", "dst", far.address)
    with dropping(far.host, ""), dropping(near.host, f"ip saddr {far.address}"):
        began = time.monotonic()
        wait_for(lambda: bool(near.neighbor(far)["suspect"]), "a suspicion", 75)
        took = time.monotonic() - began

    print(f"suspect after {took:.1f} s")
    with symptom():
        assert took < limit


def test_cut_behind_closed_window(network: Network) -> None:
    run(network, ON_AN_OLD_KERNEL)


def test_cut_behind_a_window_that_has_long_been_closed(network: Network) -> None:
    run(network, ON_AN_OLD_KERNEL, closed_for=15)


def test_cut_behind_closed_window_control(network: Network) -> None:
    """This needs Linux 6.15 or later."""
    run(network, [])


def test_cut_behind_a_window_that_has_just_closed(network: Network) -> None:
    run(network, [], closed_for=4)


def test_without_privilege_an_old_kernel_adds_the_time_that_the_window_was_closed(
        network: Network) -> None:
    run(network, [*UNPRIVILEGED, *ON_AN_OLD_KERNEL], closed_for=15, limit=15 + 8)


def test_a_cut_behind_a_closed_window_is_noticed_as_soon_as_any(network: Network) -> None:
    run(network, [], closed_for=4, limit=3)


@known_race("bug 117, without CAP_NET_ADMIN")
def test_a_window_that_has_long_been_closed_without_privilege(network: Network) -> None:
    run(network, [*UNPRIVILEGED, *ON_AN_OLD_KERNEL], closed_for=15)
