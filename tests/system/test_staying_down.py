"""Neighbors that must not come back by themselves."""

from harness import wire
from harness.control import failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

THREE = ["1.0.1.0/24", "1.0.2.0/24", "1.0.3.0/24"]


def assert_shut_out(kestrel: Kestrel, speaker: Speaker) -> None:
    neighbor = kestrel.neighbor(speaker)
    assert (neighbor["enabled"], neighbor["state"]) == (False, "idle")
    assert speaker.dial(kestrel).receive() is None


def test_a_neighbor_disabled_in_the_file_stays_so_through_a_restart(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer")
    start_with(kestrel, speaker)
    assert "enabled = false" in kestrel.ctl("disable", speaker.address)
    kestrel.reload()
    assert_shut_out(kestrel, speaker)
    kestrel.ctl("enable", speaker.address)
    speaker.connect(kestrel)
    speaker.announce(THREE[0])
    wait_equal(lambda: set(kestrel.routes()), {THREE[0]})

    kestrel.neighbors[0]["enabled"] = False
    kestrel.write_config()
    plan = {line["kind"]: line for line in kestrel.query("plan")}
    assert (plan["neighbor"]["session"], plan["route"]["prefix"]) == ("closed", THREE[0])
    kestrel.reload()
    assert speaker.wait_notification() == wire.Notification(6, 2)
    kestrel.stop()
    kestrel.start()
    assert_shut_out(kestrel, speaker)
    assert "enabled = false" in failure(kestrel, "enable", speaker.address)
    kestrel.ctl("wait", "established")

    del kestrel.neighbors[0]["enabled"]
    kestrel.reload()
    speaker.connect(kestrel)
    kestrel.wait_established(speaker)


def test_a_neighbor_over_its_limit_can_be_kept_down(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=2,
                                             max_prefixes_action="disable")

    def wait_limit_reached() -> None:
        assert speaker.wait_notification() == wire.Notification(6, 1)
        kestrel.reload()
        assert_shut_out(kestrel, speaker)
        assert "(6/1)" in kestrel.neighbor(speaker)["last_error"]

    start_with(kestrel, speaker)
    speaker.announce(*THREE)
    wait_limit_reached()

    kestrel.ctl("enable", speaker.address)
    speaker.connect(kestrel)
    speaker.announce(*THREE)
    wait_limit_reached()

    kestrel.neighbors[0]["max_prefixes"] = 3
    kestrel.reload()
    speaker.connect(kestrel)
    speaker.announce(*THREE)
    wait_equal(lambda: set(kestrel.routes()), set(THREE))

    kestrel.neighbors[0]["max_prefixes"] = 1
    kestrel.reload()
    wait_limit_reached()

    kestrel.ctl("enable", speaker.address)
    kestrel.ctl("disable", speaker.address)
    kestrel.neighbors[0]["max_prefixes"] = 9
    kestrel.reload()
    assert_shut_out(kestrel, speaker)
