"""The control socket: who may use it, and what slow, rude or vanished clients cost."""

import signal
import subprocess

import pytest

from harness import tables, wire
from harness.control import RawClient, failure, start_kestrelctl
from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELCTL, KESTRELD, SANITIZED
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE, wait_equal

A = "192.0.2.0/24"


def loaded(network: Network, count: int) -> tuple[Kestrel, Speaker]:
    kestrel = Kestrel(network)
    feeder = Speaker(network, 64501).attach(kestrel, "provider")
    start_with(kestrel, feeder)
    feeder.send(tables.announcements(feeder, range(count)))
    wait_equal(lambda: kestrel.summary()["routes"], count)
    return kestrel, feeder


def test_socket_is_private_and_lives_as_long_as_the_daemon(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.socket = kestrel.host.folder / "new" / "folder" / "control"
    kestrel.settings["control"] = str(kestrel.socket)
    kestrel.start()
    assert kestrel.socket.stat().st_mode & 0o777 == 0o660

    second = network.host().attempt(KESTRELD, "--config", kestrel.write_config())
    assert second.returncode != 0 and "another daemon is using it" in second.stderr
    assert kestrel.answers()

    kestrel.kill()
    assert "cannot reach kestreld" in failure(kestrel, "show", "summary")
    kestrel.start()
    kestrel.stop()
    assert not kestrel.socket.exists()


def test_a_file_in_the_sockets_place_is_left_alone(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.socket.write_text("precious")
    result = kestrel.host.attempt(KESTRELD, "--config", kestrel.write_config())
    assert result.returncode != 0 and "not a socket" in result.stderr
    assert kestrel.socket.read_text() == "precious"


def test_mistakes_are_named_and_do_nothing(network: Network) -> None:
    kestrel, feeder = loaded(network, 1)
    for command, complaint in {
        "show rootes": 'unknown command "show rootes"',
        "show route": "PREFIX or ADDRESS is missing",
        "show route 1.0.0.1/24": "did you mean 1.0.0.0/24",
        "show received 10.9.9.9": "no neighbor",
        "show routes --family ipv5": "ipv4 or ipv6",
        "show routes --origin-as": "needs a value",
        f"disable {feeder.address} --mesage bye": 'unexpected "--mesage bye"',
        f"drain {feeder.address} --wait soon": "--wait takes",
        "wait settled --timeout nan": "--timeout takes",
    }.items():
        assert complaint in failure(kestrel, *command.split())
    for request in (b"show routes\n", b"{}\n", b"[]\n", b'{"words":[1]}\n', b'{"words":"x"}\n',
                    b'{"words":{"a":"b"}}\n', b"[" * 100_000 + b"\n", b'{"words":["\xff"]}\n'):
        assert "a request is one line" in RawClient(kestrel, request).refusal()
    assert "at most 4 MiB" in RawClient(kestrel, b" " * (5 << 20)).refusal()
    kestrel.assert_never_reset(feeder)
    assert not kestrel.neighbor(feeder)["draining"]


def test_clients_are_limited_but_stuck_ones_make_way(network: Network) -> None:
    kestrel, _ = loaded(network, 1)
    watchers = [RawClient.asking(kestrel, "watch") for _ in range(64)]
    for watcher in watchers:
        assert next(watcher.records()) == {"event": "watching"}
    assert "already has 64 clients" in failure(kestrel, "show", "summary")
    for watcher in watchers:
        watcher.close()
    wait_equal(kestrel.answers, True)

    for _ in range(64):
        RawClient(kestrel)
    wait_equal(kestrel.answers, True, patience=20)  # they would time out only after 30 s


@pytest.mark.parametrize("command", ["show routes", "dump mrt"])
def test_listing_a_full_table_is_streamed(network: Network, full_size: bool, command: str) -> None:
    count = 900_000 if full_size else 200_000
    kestrel, feeder = loaded(network, count)
    memory = kestrel.memory_kib()
    stuck = [RawClient.asking(kestrel, *command.split()) for _ in range(8)]
    for client in stuck:
        next(client.output())
    for _ in range(8):
        RawClient.asking(kestrel, *command.split()).close()

    feeder.announce(A)
    wait_equal(lambda: kestrel.paths("route", A), {A: (64501,)})
    # One whole answer would be more than 10 MiB.
    assert SANITIZED or kestrel.memory_kib() - memory < 8 << 10
    assert sum(map(len, stuck[0].output())) > 10 << 20 and stuck[0].ending == (b"K", "")
    kestrel.assert_never_reset(feeder)


def test_a_listing_shows_each_lasting_route_once_while_others_change(network: Network) -> None:
    kestrel, feeder = loaded(network, 60_000)
    records = RawClient.asking(kestrel, "show", "routes").records()
    seen = [next(records)["prefix"]]
    feeder.send(tables.withdrawals(range(0, 60_000, 3)))
    feeder.send(tables.announcements(feeder, range(1, 60_000, 3), version=2))
    feeder.announce(A)
    wait_equal(lambda: kestrel.summary()["routes"], 40_001)
    seen += [record["prefix"] for record in records]
    assert len(seen) == len(set(seen))
    assert set(seen) >= {tables.prefix(index) for index in range(60_000) if index % 3}


def test_output_that_is_cut_short_is_a_failure(network: Network) -> None:
    kestrel, _ = loaded(network, 50_000)
    with open("/dev/full", "wb") as full:
        result = subprocess.run([KESTRELCTL, "--socket", kestrel.socket, "show", "summary"],
                                stdout=full, stderr=subprocess.PIPE)
    assert result.returncode != 0 and b"cannot write" in result.stderr

    client = start_kestrelctl(kestrel, "show", "routes")
    assert client.stdout and client.stdout.read(1)
    kestrel.kill()
    _, complaint = client.communicate(timeout=PATIENCE)
    assert client.returncode != 0 and b"cut short" in complaint


def test_a_frozen_daemon_is_not_waited_for_without_end(network: Network) -> None:
    kestrel, _ = loaded(network, 1)
    kestrel.process.send_signal(signal.SIGSTOP)
    assert "not answering" in failure(kestrel, "--patience", "3", "show", "summary")


def test_a_neighbors_words_stay_text(network: Network) -> None:
    kestrel, feeder = loaded(network, 1)
    words = 'a"\\\x1b[2J\n\u009b\u202e{}é'.encode()
    feeder.send(wire.message(wire.NOTIFICATION, bytes([6, 2, len(words)]) + words))
    wait_equal(lambda: "[2J" in kestrel.neighbor(feeder)["last_error"], True)
    lines = kestrel.ctl("show", "neighbors").split("\n")
    assert len(lines) == 3 and all(line.isprintable() for line in lines)


def test_a_folder_that_may_not_be_written_gets_a_remedy(network: Network) -> None:
    kestrel = Kestrel(network)
    locked = kestrel.host.folder / "locked"
    locked.mkdir(mode=0o500)
    kestrel.settings["control"] = str(locked / "control")
    result = kestrel.host.attempt("setpriv", "--bounding-set=-dac_override", KESTRELD, "--config",
                                  kestrel.write_config())
    assert result.returncode != 0 and "a path that this user can write" in result.stderr
