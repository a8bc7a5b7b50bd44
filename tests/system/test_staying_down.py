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
        assert speaker.address in kestrel.attempt("wait", "established", "--timeout", "0.1").stderr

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


def test_a_limit_keeps_a_neighbor_down_under_another_name_and_in_a_range(network: Network) -> None:
    kestrel = Kestrel(network)
    speaker = Speaker(network, 64501).attach(kestrel, "customer", max_prefixes=2,
                                             max_prefixes_action="disable")
    start_with(kestrel, speaker)
    speaker.announce(*THREE)
    assert speaker.wait_notification() == wire.Notification(6, 1)
    keys = kestrel.neighbors[0]
    keys |= {"name": "shop", "hold_time": 30}
    kestrel.reload()
    assert_shut_out(kestrel, speaker)
    del keys["address"], keys["name"], keys["passive"]
    keys["range"] = "10.0.0.0/24"
    kestrel.reload()
    assert_shut_out(kestrel, speaker)


def test_a_disable_and_a_drain_follow_the_router_and_not_its_name(network: Network) -> None:
    kestrel = Kestrel(network)
    off, drained = (Speaker(network, 64501 + number).attach(kestrel, "customer", name=name)
                    for number, name in enumerate("ab"))
    start_with(kestrel, off, drained)
    kestrel.ctl("disable", "a")
    kestrel.ctl("drain", "b", "--keep", "--wait", "0")
    for keys, name in zip(kestrel.neighbors, "ba"):
        keys |= {"name": name, "hold_time": 30}
    kestrel.reload()
    assert_shut_out(kestrel, off)
    assert drained.wait_notification() == wire.Notification(6, 6)
    assert ", drained" in kestrel.ctl("show", "neighbors")
    drained.connect(kestrel)
    drained.announce(THREE[0])
    wait_equal(lambda: [route["preference"] for route in kestrel.query("show", "routes")], [0])
    kestrel.ctl("enable", "a")
    wait_equal(lambda: [route["preference"] for route in kestrel.query("show", "routes")], [300])
