"""BFD and link watching end a session long before its hold time, and only when they should."""

import signal
import time
from collections.abc import Callable
from operator import itemgetter

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.paths import KESTRELD
from harness.peers.bird_daemon import bird_config, bird_session, start_bird
from harness.peers.frr_suite import start_frr_suite
from harness.threads import frozen_thread
from harness.waiting import wait_equal, wait_for

NEVER = 3600  # a hold time that cannot be what ends the session


def only_neighbor(kestrel: Kestrel, field: str) -> object:
    return kestrel.query("show", "neighbors")[0][field]


def wait_protected(kestrel: Kestrel) -> None:
    wait_equal(lambda: [only_neighbor(kestrel, field) for field in ("state", "bfd")],
               ["established", "up"])


def wait_lost(kestrel: Kestrel, cause: str) -> None:
    wait_for(lambda: only_neighbor(kestrel, "state") != "established", "the session to end")
    assert cause in kestrel.log()


def cabled_pair(network: Network, address: str = "ipv4",
                **keys: object) -> tuple[Kestrel, Kestrel, Cable]:
    near, far = Kestrel(network, 64500, hold_time=NEVER), Kestrel(network, 64501, hold_time=NEVER)
    cable = Cable(1, near.host, far.host)
    if address == "link_local":
        keys["interface"] = cable.near.name
    near.add_neighbor(far, "peer", address=getattr(cable.far, address), **keys)
    far.add_neighbor(near, "peer", address=getattr(cable.near, address), **keys)
    return near, far, cable


@pytest.mark.parametrize("address", ["ipv4", "ipv6", "link_local"])
def test_a_silent_cut_ends_the_session_and_it_returns(network: Network, address: str) -> None:
    near, far, cable = cabled_pair(network, address, bfd=True)
    near.start()
    far.start()
    wait_protected(near)
    cable.far.set_silent(True)
    wait_lost(near, "BFD: the neighbor went silent")
    cable.far.set_silent(False)
    wait_protected(near)


@pytest.mark.parametrize("address", ["ipv4", "ipv6", "link_local"])
def test_a_lost_carrier_ends_the_session_without_bfd(network: Network, address: str) -> None:
    near, far, cable = cabled_pair(network, address)
    bystander = Kestrel(network, 64502)
    near.add_neighbor(bystander, "peer")
    bystander.add_neighbor(near, "peer")
    for router in (near, far, bystander):
        router.start()
    wait_equal(lambda: near.summary()["established"], 2)
    cable.far.set_silent(True)  # so that nothing but the carrier can tell
    cable.far.set_up(False)
    wait_lost(near, "lost its carrier")
    near.assert_never_reset(bystander)


def test_a_daemon_may_start_while_its_address_is_tentative(network: Network) -> None:
    """As at boot. Other tests' addresses skip duplicate address detection."""
    near, far, cable = cabled_pair(network, "ipv6", bfd=True)
    address = f"{cable.near.ipv6}/64 dev {cable.near.name}"
    near.neighbors[0]["local_address"] = cable.near.ipv6
    near.host.ip(f"address delete {address}")
    near.host.add_tentative_address(f"{cable.near.ipv6}/64", cable.near.name)
    near.start()
    far.start()
    assert cable.near.ipv6 in near.host.run("ip", "address", "show", "tentative")

    near.host.ip(f"address delete {address}", f"address add {address}")

    wait_protected(near)


def test_a_quick_restart_does_not_flap_the_new_session(network: Network) -> None:
    near, far, _ = cabled_pair(network, bfd=True)
    near.start()
    far.start()
    for count in range(2, 5):
        wait_protected(near)
        far.kill()
        far.start()
        wait_protected(far)
        time.sleep(1)  # past the detection time of the session before
        assert only_neighbor(near, "established_count") == count


def test_a_stalled_main_thread_raises_no_alarm(network: Network) -> None:
    near, far, _ = cabled_pair(network, bfd=True)
    near.start()
    far.start()
    wait_protected(far)
    with frozen_thread(near.process.pid, "kestreld"):
        time.sleep(2)  # twice the detection time
    assert [only_neighbor(far, key) for key in ("bfd", "established_count")] == ["up", 1]
    assert "BFD:" not in near.log() + far.log()


def test_a_second_daemon_cannot_share_the_bfd_port(network: Network) -> None:
    near, far, _ = cabled_pair(network, bfd=True)
    near.start()
    far.settings["listen"] = ["0.0.0.0:1179"]
    near.host.start([KESTRELD, "--config", far.write_config()])
    wait_for(lambda: "runs without BFD: BFD cannot use 0.0.0.0:3784" in near.log(), "its complaint")
    wait_for(lambda: far.attempt("show", "summary").returncode == 0, "it to run all the same")
    assert [only_neighbor(router, "bfd") for router in (near, far)] == ["down", "unavailable"]


def test_turning_bfd_on_and_off_leaves_the_session_alone(network: Network) -> None:
    near, far, _ = cabled_pair(network, bfd=True)
    far.neighbors[0]["bfd"] = False
    near.start()
    far.start()
    wait_equal(lambda: only_neighbor(near, "state"), "established")
    far.neighbors[0]["bfd"] = True
    far.reload()
    wait_protected(near)
    far.neighbors[0]["bfd"] = False
    far.reload()
    wait_equal(lambda: only_neighbor(near, "bfd"), "down")
    time.sleep(1.5)  # longer than the detection time
    assert only_neighbor(far, "bfd") is None
    assert [only_neighbor(near, key) for key in ("state", "established_count")] == [
        "established", 1]


def test_neighbors_behind_one_address_are_watched_separately(network: Network) -> None:
    hub = Kestrel(network, 64500, hold_time=NEVER, bfd_port=5000)
    spokes = [Kestrel(network, 64501 + index, hold_time=NEVER, bfd_port=5001 + index)
              for index in range(2)]
    shared = spokes[0].host
    processes = []
    for index, spoke in enumerate(spokes):
        spoke.settings["listen"] = [f"{shared.ipv4}:{1179 + index}"]
        spoke.add_neighbor(hub, "provider", bfd=True, bfd_port=5000, passive=True)
        hub.add_neighbor(spoke, "customer", address=shared.ipv4, port=1179 + index, bfd=True,
                         bfd_port=5001 + index)
        processes.append(shared.start([KESTRELD, "--config", spoke.write_config()]))
    hub.start()

    def states() -> list[tuple[bool, str]]:
        return [(neighbor["state"] == "established", neighbor["bfd"])
                for neighbor in sorted(hub.query("show", "neighbors"), key=itemgetter("asn"))]
    wait_equal(states, [(True, "up"), (True, "up")])
    processes[1].send_signal(signal.SIGSTOP)
    wait_equal(states, [(True, "up"), (False, "down")])


def bird_with_bfd(host: Host, local: str, neighbor: str, multihop: bool) -> None:
    distance = "multihop" if multihop else "direct"
    session = bird_session(64501, neighbor, 64500,
                           f"local {local}; hold time {NEVER}; bfd on; {distance};",
                           ipv4="import all; export none;")
    start_bird(host, bird_config(host, f"""
        protocol bfd {{ interface "*" {{ interval 300 ms; }}; multihop {{ interval 300 ms; }}; }}
        {session}"""))


def frr_with_bfd(host: Host, local: str, neighbor: str, multihop: bool) -> None:
    start_frr_suite(host, f"""
        router bgp 64501
          bgp router-id {host.ipv4}
          neighbor {neighbor} remote-as 64500
          neighbor {neighbor} update-source {local}
          neighbor {neighbor} timers 1200 {NEVER}
          neighbor {neighbor} ebgp-multihop {255 if multihop else 1}
          neighbor {neighbor} bfd
        """)


@pytest.mark.parametrize("address", ["ipv4", "ipv6"])
@pytest.mark.parametrize("multihop", [False, True], ids=["single-hop", "multihop"])
@pytest.mark.parametrize("start", [bird_with_bfd, frr_with_bfd])
def test_other_makes(network: Network, start: Callable[[Host, str, str, bool], None],
                     multihop: bool, address: str) -> None:
    kestrel, other = Kestrel(network, 64500, hold_time=NEVER), network.host()
    cable = Cable(1, kestrel.host, other)
    near, far = getattr(cable.near, address), getattr(cable.far, address)
    kestrel.neighbors.append({"address": far, "asn": 64501, "relationship": "peer", "bfd": True})
    start(other, far, near, multihop)
    kestrel.start()
    wait_protected(kestrel)
    time.sleep(2)  # so that both ends have lived through a detection time at full speed
    assert "BFD:" not in kestrel.log()
    cable.far.set_silent(True)
    wait_lost(kestrel, "BFD: the neighbor went silent")


def test_a_late_report_of_lost_carrier_ends_no_session(network: Network) -> None:
    near, far, cable = cabled_pair(network)
    near.start()
    far.start()
    wait_equal(lambda: near.summary()["established"], 1)
    for router in (near, far):
        router.process.send_signal(signal.SIGSTOP)
    cable.far.set_up(False)
    time.sleep(1.2)  # Linux may take a second to report it
    cable.far.set_up(True)
    near.process.send_signal(signal.SIGCONT)
    near.wait_settled()
    assert only_neighbor(near, "last_error") == ""
    assert only_neighbor(near, "state") == "established"
    far.process.send_signal(signal.SIGCONT)
