"""Past each limit in docs/limits.md comes a clear refusal, and other sessions do not notice."""

import contextlib
import resource
import socket
import time

import pytest

from harness import tables, wire
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import PATIENCE, wait_equal, wait_for

PREFIX = "192.0.2.0/24"


class Bystanders:
    """A router with two healthy sessions, which must go on carrying routes."""

    def __init__(self, network: Network) -> None:
        self.kestrel = Kestrel(network)
        self.sender = Speaker(network, 64510).attach(self.kestrel, "customer")
        self.listener = Speaker(network, 64511).attach(self.kestrel, "customer")

    def start(self, *others: Speaker) -> None:
        start_with(self.kestrel, self.sender, self.listener, *others)

    def assert_unharmed(self) -> None:
        self.sender.announce(PREFIX)
        self.listener.wait_route(PREFIX)
        self.sender.withdraw(PREFIX)
        self.listener.wait_withdrawn(PREFIX)


@pytest.fixture
def scene(network: Network) -> Bystanders:
    return Bystanders(network)


def control_client(kestrel: Kestrel) -> socket.socket:
    client = kestrel.host.cleanup.enter_context(socket.socket(socket.AF_UNIX))
    client.connect(str(kestrel.socket))
    client.settimeout(PATIENCE)
    return client


def test_one_prefix_too_many_closes_the_session_and_backs_off(network: Network,
                                                              scene: Bystanders) -> None:
    greedy = Speaker(network, 64501).attach(scene.kestrel, "customer", max_prefixes=1000)
    scene.start(greedy)
    greedy.send(tables.announcements(greedy, range(1000)))
    greedy.send(tables.announcements(greedy, range(1000), version=2))
    wait_equal(lambda: [path[-1] for path in scene.listener.routes().values()], [2] * 1000)

    greedy.announce("2001:db8::/32")

    assert greedy.wait_notification() == (6, 1)
    assert greedy.dial(scene.kestrel).receive() is None
    wait_equal(scene.listener.routes, {})
    assert "1000 prefixes" in scene.kestrel.neighbor(greedy)["last_error"]
    scene.assert_unharmed()
    greedy.connect(scene.kestrel)
    scene.kestrel.wait_established(greedy)


@pytest.mark.parametrize("neighbors_there", [0, 1, 2], ids=["stranger", "neighbor", "shared"])
def test_connections_that_never_open_are_bounded(network: Network, scene: Bystanders,
                                                 neighbors_there: int) -> None:
    caller = Speaker(network, 64501)
    for n in range(neighbors_there):
        caller.attach(scene.kestrel, "customer", asn=64501 + n, port=179 + n)
    scene.start()

    for _ in range(900):
        caller.dial(scene.kestrel)

    scene.assert_unharmed()
    wait_equal(lambda: scene.kestrel.host.run("ss", "-Hltn4").split()[1], "0")  # all accepted
    assert len(scene.kestrel.descriptors()) < 400
    if neighbors_there:
        connection = caller.dial(scene.kestrel)
        connection.send(caller.open_message())
        caller.establish(connection)
        caller.announce("198.51.100.0/24")
        scene.listener.wait_route("198.51.100.0/24")
    assert len(scene.kestrel.log().splitlines()) < 100


def test_running_out_of_descriptors_neither_spins_nor_crashes(network: Network,
                                                              scene: Bystanders) -> None:
    kestrel = scene.kestrel
    late, dialled = Speaker(network, 64501).attach(kestrel, "customer"), Speaker(network, 64502)
    kestrel.add_neighbor(dialled, "customer")
    scene.start()
    limits = resource.prlimit(kestrel.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(kestrel.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    waiting = late.dial(kestrel)
    control_client(kestrel)
    wait_for(lambda: "Too many open files" in kestrel.log(), "a complaint")

    before = kestrel.cpu_seconds()
    time.sleep(2)  # spinning would use all of it
    assert kestrel.cpu_seconds() - before < 0.2
    scene.assert_unharmed()

    resource.prlimit(kestrel.process.pid, resource.RLIMIT_NOFILE, limits)
    waiting.expect(wire.OPEN)
    dialled.listen().accept()[0].close()
    kestrel.assert_never_reset(scene.sender, scene.listener)


def test_idle_control_clients_are_bounded_and_lock_nobody_out(scene: Bystanders) -> None:
    scene.start()
    with scene.kestrel.host.entered():  # where `ss` sees them
        clients = [control_client(scene.kestrel) for _ in range(200)]
    scene.assert_unharmed()

    wait_for(scene.kestrel.answers, "an idle client to make way")

    held = scene.kestrel.host.run("ss", "-Hx", "state", "established", "src", scene.kestrel.socket)
    assert 0 < len(held.splitlines()) <= 64
    answers = b""
    for client in clients:
        client.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            answers += client.recv(100)
    assert b"already has 64 clients" in answers


@pytest.mark.parametrize("request_text, reason", [
    (b"x" * (5 << 20), b"at most 4 MiB"), (b"[" * 1_000_000 + b"\n", b""), (b"\xff\0\n", b""),
    (b'{"words": 7}\n', b"")], ids=["too-large", "too-deep", "binary", "wrong-type"])
def test_a_bad_control_request_is_refused(scene: Bystanders, request_text: bytes,
                                          reason: bytes) -> None:
    scene.start()
    client = control_client(scene.kestrel)
    with contextlib.suppress(ConnectionError):
        client.sendall(request_text)
    answer = client.recv(4096)
    assert answer.startswith(b"E") and reason in answer
    scene.assert_unharmed()


def test_a_stream_of_malformed_updates_does_not_flood_the_log(network: Network,
                                                              scene: Bystanders) -> None:
    faulty = Speaker(network, 64501).attach(scene.kestrel, "customer")
    scene.start(faulty)
    faulty.send(faulty.announcement([PREFIX], more={wire.MED: b"x"}) * 20_000)
    faulty.announce("198.51.100.0/24")
    scene.listener.wait_route("198.51.100.0/24")
    assert 1 <= scene.kestrel.log().count("malformed") < 30


def test_a_neighbors_text_cannot_forge_a_log_line(network: Network, scene: Bystanders) -> None:
    rude = Speaker(network, 64501).attach(scene.kestrel, "customer")
    scene.start(rude)
    text = b'bye"\nFORGED \x1b[2J'
    rude.send(wire.message(wire.NOTIFICATION, bytes([6, 2, len(text)]) + text))
    wait_for(lambda: "FORGED" in scene.kestrel.log(), "the message")
    assert "bye" in scene.kestrel.neighbor(rude)["last_error"]
    for output in (scene.kestrel.log(), scene.kestrel.ctl("show", "neighbors")):
        assert "\nFORGED" not in output and "\x1b" not in output
