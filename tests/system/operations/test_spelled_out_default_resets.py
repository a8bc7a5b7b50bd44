"""Writing out a default from docs/configuration.md must reset no session."""

import time

import pytest

from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.peers.bird import Bird
from harness.peers.frr import Frr
from harness.waiting import wait_equal


def after_reload(network: Network, make: str, keys: Record) -> tuple[int, str]:
    """The session's flaps and the state of its BFD, 5 s after a reload that adds `keys`."""
    kestrel = Kestrel(network, hold_time=30)
    other = (Bird(network, 64501, 4, "bfd on; passive;") if make == "bird"
             else Frr(network, 64501, 4, "bfd"))
    other.start(kestrel)
    neighbor = kestrel.add_neighbor(other, "provider")
    kestrel.start()
    wait_equal(lambda: kestrel.neighbor(other)["bfd"], "up")
    time.sleep(1)
    neighbor |= keys
    kestrel.reload()
    time.sleep(5)
    return kestrel.neighbor(other)["flaps"], kestrel.neighbor(other)["bfd"]


@pytest.mark.parametrize("make, key, default", [
    ("bird", "bfd_port", 3784), ("frr", "bfd_port", 3784), ("bird", "send_hold_time", 60)])
def test_spelled_out_default_resets(network: Network, make: str, key: str, default: int) -> None:
    assert after_reload(network, make, {key: default}) == (0, "up")


@pytest.mark.parametrize("make", ["bird", "frr"])
def test_spelled_out_default_resets_control(network: Network, make: str) -> None:
    assert after_reload(network, make, {"port": 179, "bfd_multiplier": 3}) == (0, "up")


def flaps_between_kestrels(network: Network, more_config: str) -> int:
    kestrel, other = Kestrel(network), Kestrel(network, 64501)
    kestrel.add_neighbor(other, "peer")
    other.add_neighbor(kestrel, "peer")
    kestrel.start()
    other.start()
    kestrel.wait_established(other)
    time.sleep(1)
    before = kestrel.neighbor(other)["flaps"]
    kestrel.more_config = more_config
    kestrel.reload()
    time.sleep(3)
    return int(kestrel.neighbor(other)["flaps"] - before)


def test_spelled_out_server_default_resets(network: Network) -> None:
    assert flaps_between_kestrels(network, "[route_server]\npass_no_export = false\n") == 0


def test_spelled_out_server_default_resets_control(network: Network) -> None:
    assert flaps_between_kestrels(network, "# [route_server]\n") == 0


ROUTER: Record = {
    "listen": ["0.0.0.0:179", "[::]:179"], "other_asns": [], "include": [], "history_kib": 8192,
    "hold_time": 9, "route_groups": True, "internet_baseline": False, "drop_attributes": [],
    "bfd_port": 3784}
NEIGHBOR: Record = {
    "local_as": 64500, "port": 179, "enabled": True, "passive": False, "hold_time": 9,
    "families": ["ipv6", "ipv4"], "ttl_security": False, "route_groups": True, "bfd_port": 3784,
    "bfd_interval_ms": 170, "bfd_multiplier": 3, "max_prefixes_action": "restart",
    "internet_baseline": False, "accept_default_route": False, "drop_attributes": [],
    "import": [], "export": [], "blackhole": False, "default_route": False,
    "remove_private_as": False, "reflector_client": False}
TABLES = """table = 254\nprotocol = 179\nmetric = 35\nmultipath = 1\nsource = []
[route_server]\npass_no_export = false\n"""


def test_every_default_can_be_written_out_and_left_out_again(network: Network) -> None:
    kestrel, own = Kestrel(network, originate="11.0.0.0/24"), Kestrel(network, 64501)
    kestrel.more_config = "[fib]\n"
    bird = Bird(network, 64502, 4, "bfd on; passive;")
    bird.start(kestrel)
    own.add_neighbor(kestrel, "peer")
    for other in own, bird:
        kestrel.add_neighbor(other, "peer")
    kestrel.start()
    kestrel.wait_established(bird)
    own.start()

    def sessions() -> list[tuple[object, ...]]:
        return [(line["bfd"], line["flaps"], line["advertised"], line["updates_sent"])
                for line in kestrel.query("show", "neighbors")]

    wait_equal(lambda: [(each[0], each[2]) for each in sessions()], [("up", 1)] * 2)
    kestrel.ctl("wait", "settled")
    before = sessions()
    plain = kestrel.settings, kestrel.neighbors, kestrel.more_config
    spelled = (kestrel.settings | ROUTER | {"cluster_id": kestrel.id},
               [keys | NEIGHBOR | {"name": keys["address"]} for keys in kestrel.neighbors],
               kestrel.more_config + TABLES)
    for kestrel.settings, kestrel.neighbors, kestrel.more_config in spelled, plain:
        kestrel.write_config()
        assert kestrel.ctl("plan") == "No session or route would change.\n"
        kestrel.reload()
        time.sleep(3)  # for a BFD session to fall
        assert sessions() == before
