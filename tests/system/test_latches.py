"""A distant failure moves many routes in one request, and a neighbor's objects are bounded."""

import contextlib
import select
import socket
from collections.abc import Iterator, Sequence

import pytest

from harness import origins, probe, tables, wire
from harness.border import Border, end_table, via, withdrawn_from
from harness.cable import Cable
from harness.kernel import gateway_to, kernel_nexthops, kernel_prefixes, kernel_routes
from harness.known_bugs import known_bug, symptom
from harness.network import Network
from harness.origins import Run
from harness.packets import forward_packets
from harness.paths import KESTRELD
from harness.peers.bird_daemon import bird_config, birdc, start_bird
from harness.speaker import Speaker
from harness.threads import frozen_thread
from harness.waiting import wait_equal, wait_for

SIZE = 7200
BOTH_FAMILIES = pytest.mark.parametrize("version", [4, 6])


class Scene(Border):
    """The first provider has the table through two carriers, and the second has it further away."""

    def __init__(self, network: Network, version: int = 4, has_backup: bool = True,
                 next_hop: str | None = None) -> None:
        super().__init__(network)
        self.version = version
        self.runs = origins.generated(SIZE, version)
        self.cut = [run for run in self.runs if run.origin % 2 == 0]
        self.spared = [run for run in self.runs if run.origin % 2 == 1]
        self.internal = Speaker(network, 64500)
        if not has_backup:
            self.internal.attach(self.kestrel, None)
        if next_hop:
            self.host.ip(f"route add {next_hop} via {self.first.address}")
            self.kestrel.neighbors[0]["import"] = "distant"
            self.kestrel.more_config += f'[[policy.distant]]\nset_next_hop = "{next_hop}"'
        self.start()
        if has_backup:
            self.offer(self.second, self.runs, 64502, 7, 7)
        else:
            self.internal.connect(self.kestrel)
            end_table(self.internal)
        self.offer(self.first, self.cut, 64501, 100)
        self.offer(self.first, self.spared, 64501, 101)
        self.wait_forwarding({self.first: self.runs})
        wait_equal(lambda: len(self.customer.session.routes), SIZE)

    @staticmethod
    def offer(speaker: Speaker, runs: Sequence[Run], *head: int) -> None:
        speaker.send(origins.announcements(speaker, runs, lambda _: head))

    def gateways(self, runs: Sequence[Run]) -> set[str | None]:
        lookups = "".join(f"route get {prefix.split('/')[0]}\n"
                          for run in runs for prefix in run.prefixes)
        lines = self.host.attempt("ip", "-oneline", "-force", "-batch", "-", stdin=lookups)
        found: set[str | None] = {line.split(" via ")[1].split()[0]
                                  for line in lines.stdout.splitlines()}
        return found | ({None} if lines.returncode else set())

    def wait_forwarding(self, expected: dict[Speaker | None, Sequence[Run]]) -> None:
        for _ in range(2):  # rewriting in the background must leave it so
            for speaker, runs in expected.items():
                wait_equal(lambda: self.gateways(runs),
                           {speaker.host.address(self.version) if speaker else None})
            self.kestrel.wait_settled()

    def latches(self) -> list[int]:
        return [each["group"][1]["id"] for each in kernel_nexthops(self.host)
                if len(each.get("group", [])) == 3]

    def stream(self, network: Network, runs: Sequence[Run], expected: Sequence[Speaker],
               other: Sequence[Speaker] = ()) -> probe.Probe:
        forward_packets(self.host)
        sender = network.host()
        door = Cable(1, self.host, sender).near
        sources = [probe.source(sender, door.ipv4 if self.version == 4 else door.ipv6,
                                self.version)]
        sinks = [[probe.sink(each.host, self.version) for each in some]
                 for some in (expected, other)]
        addresses = [*origins.sample(runs, 100)]
        probe.Probe(sender, addresses, sources, *sinks).finish()
        return probe.Probe(sender, addresses, sources, *sinks)

    @contextlib.contextmanager
    def after_one_round_of_writes(self, speaker: Speaker, updates: bytes,
                                  received: int) -> Iterator[None]:
        """The kernel gets only what the daemon hands over before it has heard any outcome."""
        process = self.kestrel.process.pid
        before = {(route["dst"], route["nhid"]) for route in kernel_routes(self.host)}
        with contextlib.ExitStack() as stack:
            with frozen_thread(process, "kernel"):
                speaker.send(updates)
                for _ in range(2):
                    wait_equal(lambda: self.kestrel.neighbor(speaker)["received"], received)
                stack.enter_context(frozen_thread(process, "kestreld"))
            yield
            after = {(route["dst"], route["nhid"]) for route in kernel_routes(self.host)}
            assert len(after - before) < SIZE / 3


@BOTH_FAMILIES
def test_half_the_table_moves_without_being_written(network: Network, version: int) -> None:
    scene = Scene(network, version)
    stream = scene.stream(network, scene.runs, [scene.first, scene.second])
    with scene.after_one_round_of_writes(scene.first, origins.withdrawals(scene.cut), SIZE // 2):
        wait_equal(lambda: scene.gateways(scene.cut), {scene.second.host.address(version)})
        assert scene.gateways(scene.spared) == {scene.first.host.address(version)}
    scene.wait_forwarding({scene.second: scene.cut, scene.first: scene.spared})
    assert not any(flow.lost for flow in stream.finish())
    assert not withdrawn_from(scene.customer)

    scene.offer(scene.first, scene.cut, 64501, 100)
    scene.wait_forwarding({scene.first: scene.runs})
    assert len(scene.latches()) == 2


@BOTH_FAMILIES
def test_the_hosts_own_connections_move_with_a_latch(network: Network, version: int) -> None:
    """A connected socket keeps its route until Linux frees the object that it goes by."""
    scene = Scene(network, version)
    sinks = [probe.sink(each.host, version) for each in (scene.first, scene.second)]
    with scene.host.entered():
        own = scene.host.cleanup.enter_context(socket.socket(sinks[0].family, socket.SOCK_DGRAM))
    own.connect((next(iter(origins.sample(scene.cut, 1))), sinks[0].getsockname()[1]))

    def arrives_at(sink: socket.socket) -> bool:
        own.send(b"probe")
        return bool(select.select([sink], [], [], 0)[0])

    wait_for(lambda: arrives_at(sinks[0]), "a packet at the first provider")
    latches = scene.latches()
    with frozen_thread(scene.kestrel.process.pid, "kestreld"):  # rewriting would move it too
        for latch in latches:
            scene.host.ip(f"nexthop delete id {latch}")
        wait_for(lambda: arrives_at(sinks[1]), "a packet at the second provider")


@BOTH_FAMILIES
def test_without_a_backup_they_move_to_ibgp_alike(network: Network, version: int) -> None:
    scene = Scene(network, version, has_backup=False)
    table = origins.announcements(scene.internal, scene.runs, lambda _: [64502])
    with scene.after_one_round_of_writes(scene.internal, table, SIZE):
        wait_equal(lambda: scene.gateways(scene.runs), {scene.internal.host.address(version)})
    scene.wait_forwarding({scene.internal: scene.runs})


@pytest.mark.parametrize("loses_session", [False, True])
def test_routes_that_no_ibgp_route_replaces_are_removed(network: Network,
                                                        loses_session: bool) -> None:
    scene = Scene(network, has_backup=False)
    if loses_session:
        scene.first.disconnect()
    else:
        scene.first.send(origins.withdrawals(scene.runs))
    wait_equal(lambda: (kernel_prefixes(scene.host), kernel_nexthops(scene.host)), (set(), []))


def test_routes_that_stay_never_go_along(network: Network) -> None:
    scene = Scene(network)
    staying, dropped = scene.cut[0::10], scene.cut[1::10]
    moved = [run for index, run in enumerate(scene.cut) if index % 10 > 1]
    latches = scene.latches()
    stream = scene.stream(network, staying, [scene.first], [scene.second])
    scene.second.send(origins.withdrawals(dropped))
    scene.first.send(origins.withdrawals(moved + dropped))
    scene.wait_forwarding({scene.second: moved, scene.first: staying + scene.spared, None: dropped})
    assert not any(flow.lost or flow.at_other for flow in stream.finish())
    assert len(set(latches) & set(scene.latches())) == 1


@pytest.mark.parametrize("first_goes_first", [True, False])
def test_latches_go_with_their_neighbors(network: Network, first_goes_first: bool) -> None:
    scene = Scene(network)
    one, other = (scene.first, scene.second)[::1 if first_goes_first else -1]
    one.disconnect()
    scene.wait_forwarding({other: scene.runs})
    other.disconnect()
    wait_equal(lambda: (kernel_prefixes(scene.host), kernel_nexthops(scene.host)), (set(), []))


@pytest.mark.parametrize("harm", ["delete id {}", "replace id {} via 10.0.0.99 dev eth0"])
def test_a_latch_that_someone_else_touches_is_replaced(network: Network, harm: str) -> None:
    scene = Scene(network)
    touched = scene.latches()[0]
    scene.host.ip("nexthop " + harm.format(touched))
    wait_for(lambda: touched not in scene.latches() and len(scene.latches()) == 2, "a new latch")
    scene.wait_forwarding({scene.first: scene.runs})


@pytest.mark.parametrize("has_backup", [True, False])
def test_latches_follow_a_new_gateway(network: Network, has_backup: bool) -> None:
    scene = Scene(network, has_backup=has_backup, next_hop="172.16.0.1")
    scene.host.ip(f"route replace 172.16.0.1 via {scene.customer.address}")
    scene.wait_forwarding({scene.customer: scene.runs})
    assert scene.first.address not in [each.get("gateway") for each in kernel_nexthops(scene.host)]


def test_other_programs_read_latched_routes_and_a_crash_leaves_only_theirs(
        network: Network) -> None:
    scene = Scene(network)
    prefix = scene.cut[0].prefixes[0]
    weights = dict.fromkeys((scene.first.address, scene.second.address), 0)
    for hop in next(route for route in kernel_routes(scene.host)
                    if route["dst"] == prefix)["nexthops"]:
        weights[hop["gateway"]] += hop["weight"]
    assert weights[scene.first.address] > weights[scene.second.address]
    start_bird(scene.host, bird_config(scene.host, "protocol kernel { learn; ipv4; }", "{ error }"))
    wait_for(lambda: f"{SIZE} of {SIZE} routes" in birdc(scene.host, "show route count"), "BIRD")
    assert scene.first.address in birdc(scene.host, f"show route {prefix}")

    scene.host.ip("nexthop add id 7 via 10.0.0.99 dev eth0 protocol 179")
    scene.kestrel.kill()
    scene.host.run(KESTRELD, "--config", scene.kestrel.write_config(), "--clean-kernel")
    assert (kernel_prefixes(scene.host), [each["id"] for each in kernel_nexthops(scene.host)]) == (
        set(), [7])


def spread_over_next_hops(speaker: Speaker, next_hops: Sequence[str]) -> None:
    speaker.send(b"".join(speaker.announcement([tables.prefix(index)], more=via(next_hop))
                          for index, next_hop in enumerate(next_hops)))


def address(block: int, index: int) -> str:
    return wire.unpacked(wire.u32((172 << 24) + (block << 16) + index + 1))


def test_next_hops_beyond_a_neighbors_budget_get_no_objects(network: Network) -> None:
    border = Border(network)
    border.host.ip("route add 172.16.0.0/16 dev eth0")
    border.start()
    count = 2200
    last = tables.prefix(count - 1).removesuffix("/24")
    spread_over_next_hops(border.first, [address(16, index) for index in range(count)])
    wait_equal(lambda: len(border.customer.session.routes), count)
    assert {route["dst"]: route["gateway"] for route in kernel_routes(border.host)} == {
        tables.prefix(index): address(16, index) for index in range(count)}
    assert len(kernel_nexthops(border.host)) == 2 * 2048

    border.host.ip("route replace 172.16.0.0/16 via 10.0.0.99")
    wait_equal(lambda: {route["gateway"] for route in kernel_routes(border.host)}, {"10.0.0.99"})
    border.first.send(tables.withdrawals(range(1200)))
    wait_equal(lambda: ["nhid" in route for route in kernel_routes(border.host)], [True] * 1000)
    assert gateway_to(border.host, last) == "10.0.0.99"
    border.first.disconnect()
    wait_equal(lambda: (kernel_prefixes(border.host), kernel_nexthops(border.host)), (set(), []))


def test_groups_beyond_a_neighbors_budget_are_not_made(network: Network) -> None:
    border = Border(network)
    border.kestrel.more_config += "multipath = 8"
    border.host.ip("route add 172.16.0.0/15 dev eth0")
    border.start()
    count = 4400
    spread_over_next_hops(border.first, [address(16, index // 20) for index in range(count)])
    wait_equal(lambda: border.kestrel.summary()["kernel_routes"], count)
    spread_over_next_hops(border.second, [address(17, index % 20) for index in range(count)])
    wait_equal(lambda: border.kestrel.neighbor(border.second)["accepted"], count)
    border.kestrel.wait_settled()
    assert sum("group" in each for each in kernel_nexthops(border.host)) == 4096
    assert len(kernel_prefixes(border.host)) == count

    border.first.send(tables.withdrawals(range(3000)))
    wait_equal(lambda: sum("nexthops" in route for route in kernel_routes(border.host)),
               count - 3000)


@known_bug("bug 39")
def test_a_moved_branch_has_its_next_backup_at_once(network: Network) -> None:
    scene = Scene(network)
    third = Speaker(network, 64504).attach(scene.kestrel, "provider")
    scene.kestrel.reload()
    third.connect(scene.kestrel)
    scene.offer(third, scene.runs, 64504, 7, 7, 7)
    wait_equal(lambda: scene.kestrel.neighbor(third)["received"], SIZE)
    scene.wait_forwarding({scene.first: scene.runs})
    with scene.after_one_round_of_writes(scene.first, origins.withdrawals(scene.runs), 0):
        wait_equal(lambda: scene.gateways(scene.runs), {scene.second.address})
        objects = {each["id"]: each for each in kernel_nexthops(scene.host)}
        for route in kernel_routes(scene.host):
            members = objects[route["nhid"]].get("group", [])
            with symptom():
                assert third.address in [objects[member["id"]]["gateway"] for member in members]
