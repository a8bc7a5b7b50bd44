"""TCP-AO against BIRD and against Kestrel."""

import re
import socket

import pytest

from harness.cable import Cable
from harness.kestrel import Kestrel
from harness.keys import chain, roll, secret_of
from harness.network import Network
from harness.peers.bird import Bird
from harness.signed_pair import NUMBERS, assert_signed, counter, pair, start
from harness.speaker import BGP_PORT
from harness.waiting import wait_equal, wait_for

BIRDS_NAMES = {"hmac-sha256": "hmac sha256", "hmac-sha1": "hmac sha1",
               "aes-128-cmac": "cmac aes128"}


def roll_over(near: Kestrel, far: Kestrel, old: int, new: int) -> None:
    roll(near, old, new, preferred=new)  # before the other has it
    assert_signed(near, far, old)
    roll(far, old, new, preferred=new)
    assert_signed(near, far, new)
    roll(near, new)
    roll(far, new)
    assert_signed(near, far, new)


@pytest.mark.parametrize("algorithm, version, passive", [
    ("hmac-sha256", 4, False), ("hmac-sha1", 6, True), ("aes-128-cmac", 4, True),
    ("aes-128-cmac", 6, False)])
def test_a_rollover_with_bird(network: Network, algorithm: str, version: int,
                              passive: bool) -> None:
    def birds_keys(*ids: int) -> str:
        keys = "".join(f'key {{ id {each}; secret "{secret_of(each)}"; '
                       f'algorithm {BIRDS_NAMES[algorithm]}; {"preferred;" * (each == ids[-1])} }};'
                       for each in ids)
        return f"authentication ao; keys {{ {keys} }}; passive {'off' if passive else 'on'};"

    def assert_both_use(key_id: int) -> None:
        prefix = f"198.51.{next(NUMBERS) % 256}.0/24"
        bird.announce(prefix)  # which also gives it its new options
        wait_for(lambda: prefix in kestrel.routes(), "the route")
        wait_equal(lambda: kestrel.neighbor(bird)["key"], key_id)
        wait_equal(lambda: re.findall(r"Current key: +(\d+)", bird.command("show protocols all")),
                   [str(key_id)])
        kestrel.assert_never_reset(bird)

    kestrel, bird = Kestrel(network), Bird(network, 64501, version, birds_keys(1))
    kestrel.add_neighbor(bird, "peer", keys="ring", passive=passive)
    kestrel.more_config = chain(kestrel, 1, algorithm=algorithm)
    kestrel.start()
    bird.start(kestrel)
    assert_both_use(1)
    roll(kestrel, 1, 2, preferred=2, algorithm=algorithm)
    assert_both_use(1)
    bird.options = birds_keys(1, 2)
    assert_both_use(2)
    roll(kestrel, 2, algorithm=algorithm)
    bird.options = birds_keys(2)
    assert_both_use(2)
    assert counter(kestrel.host, "Bad") == counter(bird.host, "Bad") == 0


def test_each_direction_may_have_its_own_id(network: Network) -> None:
    kestrel = Kestrel(network)
    bird = Bird(network, 64501, options='authentication ao; keys { key { send id 0; recv id 255; '
                f'secret "{secret_of(1)}"; algorithm hmac sha256; }}; }};')
    kestrel.add_neighbor(bird, "peer", keys="ring")
    kestrel.more_config = chain(kestrel, 1).replace("id = 1", "send_id = 255\nreceive_id = 0")
    kestrel.start()
    bird.start(kestrel)
    wait_equal(lambda: kestrel.neighbor(bird)["key"], 255)


@pytest.mark.parametrize("place", ["ipv4", "ipv6", "range", "link-local"])
def test_rollovers_and_upgrades_reset_nothing(network: Network, place: str) -> None:
    near, far = pair(network, 6 if place == "ipv6" else 4, ttl_security=place == "ipv6")
    if place == "range":
        far.neighbors[0]["range"] = "10.0.0.0/24"
        del far.neighbors[0]["address"]
    elif place == "link-local":
        Cable(1, near.host, far.host)
        near.neighbors[0]["address"] = "fe80::2%cable1"
        far.neighbors[0]["address"] = "fe80::1%cable1"
    start(near, far)
    roll_over(near, far, 1, 2)
    for kestrel in (near, far):
        (kestrel.host.folder / "ring2.key").unlink()
        kestrel.ctl("upgrade")
    roll_over(near, far, 2, 3)
    for kestrel in (near, far):
        assert counter(kestrel.host, "Bad") == counter(kestrel.host, "KeyNotFound") == 0
    far.ctl("upgrade")
    near.ctl("reset", near.query("show", "neighbors")[0]["name"])
    assert_signed(near, far, 3, sessions=2)  # the listener has followed


def test_a_removed_key_is_no_longer_taken(network: Network) -> None:
    near, far = pair(network)
    start(near, far)
    roll(far, 2)
    wait_for(lambda: counter(far.host, "KeyNotFound"), "a segment with the old key")
    wait_equal(lambda: far.summary()["established"], 0)
    dropped = counter(far.host, "KeyNotFound")
    near.stop()
    near.start()
    wait_for(lambda: counter(far.host, "KeyNotFound") > dropped + 3, "calls with the old key")
    assert far.neighbor(near)["established_count"] == 1


def test_a_rollback_and_a_corrected_secret(network: Network) -> None:
    near, far = pair(network)
    far.more_config = chain(far, 1, 2, preferred=2)
    start(near, far)
    near.more_config = chain(near, 2)
    near.write_config()
    plan = near.attempt("plan").stdout
    assert "keys roll over" in plan and "reset" not in plan
    near.reload("--confirm", "3600")
    assert_signed(near, far, 2)
    near.ctl("rollback")
    assert_signed(near, far, 1)

    roll(far, 1, 3)
    near.more_config = chain(near, 1, 3)
    near.host.write("ring3.key", "hunter, mistyped")
    near.reload()
    roll(near, 1, 3, preferred=3)
    roll(far, 3)
    assert_signed(near, far, 3)
    assert "established, key 3" in near.ctl("show", "neighbors")
    assert "hunter" not in "".join([plan, near.log(), near.ctl("show", "neighbors", "--details"),
                                    near.ctl("show", "metrics")])


def test_another_secret_for_the_only_key_needs_a_new_connection(network: Network) -> None:
    near, far = pair(network)
    start(near, far)
    far.host.write("ring1.key", "another")
    assert "changed: keys" in far.attempt("plan").stdout
    far.reload()
    wait_for(lambda: counter(far.host, "Bad"), "a call with the wrong secret")
    near.host.write("ring1.key", "another")
    near.reload()
    assert_signed(near, far, 1, sessions=2)


def test_a_call_tries_each_key_and_algorithms_may_change(network: Network) -> None:
    near, far = pair(network)
    for kestrel in (near, far):
        kestrel.more_config = chain(kestrel, 1, algorithm="hmac-sha1")
    near.more_config += chain(near, 2, preferred=2, algorithm="hmac-sha256-128")
    start(near, far)
    assert "asks for TCP-AO key 1, but we prefer key 2" in near.attempt("doctor").stdout
    far.more_config = near.more_config
    chain(far, 2)
    far.reload()
    near.ctl("announce", "192.0.2.0/24")
    for kestrel, other in ((near, far), (far, near)):
        wait_equal(lambda: kestrel.neighbor(other)["key"], 2)
    assert "TCP-AO" not in near.attempt("doctor").stdout
    # Enough for full segments, beside a longer signature.
    near.settings["originate"] = [f"2001:db8:{index:x}::/48" for index in range(2000)]
    near.reload()
    wait_for(lambda: len(far.routes()) > 2000, "the routes")
    assert_signed(near, far, 2)


@pytest.mark.parametrize("around", [{"keys": "wide"}, {"password": "wide"}])
def test_a_neighbor_inside_a_range_has_only_its_own_keys(network: Network,
                                                         around: dict[str, str]) -> None:
    server = Kestrel(network)
    server.more_config = chain(server, 1) + chain(server, 1, 7, name="wide")
    server.neighbors.append({"range": "10.0.0.0/24", "asn": "external", "relationship": "peer",
                             **around})
    inside, caller, impostor = (Kestrel(network, asn) for asn in (64501, 64502, 64503))
    for client in (inside, impostor):
        server.add_neighbor(client, "peer", keys="ring", passive=True)
    inside.add_neighbor(server, "peer", keys="ring")
    for client in (caller, impostor):
        client.add_neighbor(server, "peer", **around)
    server.start()
    for client in (impostor, inside, caller):
        client.more_config = chain(client, 1) + chain(client, 7, name="wide")
        client.start()
    wait_equal(lambda: server.summary()["established"], 2)
    wait_for(lambda: "no answer" in impostor.neighbor(server)["last_error"], "its call to fail")
    assert server.neighbor(inside)["key"] == 1


def test_a_thousand_clients_each_have_two_keys(network: Network) -> None:
    def address(index: int) -> str:
        return f"10.1.{index // 200}.{index % 200 + 1}"

    server = Kestrel(network)
    server.host.run("sysctl", "-qw", "net.core.optmem_max=20480")  # as on Linux 6.7
    server.host.ip("route add 10.1.0.0/16 dev eth0")
    server.neighbors = [{"address": address(index), "asn": 20000 + index, "passive": True,
                         "relationship": "route-server-client", "keys": "ring"}
                        for index in range(1000)]
    server.more_config = chain(server, 1, 2)
    server.start()
    roll(server, 2, 3)
    for index in (0, 32, 999):
        client = Kestrel(network, 20000 + index)
        client.host.ip(f"address add {address(index)} dev eth0")
        with client.host.entered(), pytest.raises(TimeoutError):
            socket.create_connection((server.address, BGP_PORT), 0.5, (address(index), 0))
        client.add_neighbor(server, "route-server", local_address=address(index), keys="ring")
        client.more_config = chain(client, 3)
        client.start()
        client.wait_established(server)
