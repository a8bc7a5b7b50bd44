"""Under a memory limit that holds the usual routes, no event costs the daemon or a wrong session.

A seed picks the router, its neighbors, its table, the room that is left, and the order of events.
Only a neighbor that leaks may be closed, and only commands that add something may be refused.
"""

import contextlib
import random
import socket
import time

import pytest

from harness import tables
from harness.control import start_kestrelctl
from harness.crowd import Crowd
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker
from harness.waiting import PATIENCE, wait_equal, wait_for

pytestmark = pytest.mark.memory

CLIENT = "route-server-client"
SEEDS, SHORT_SEEDS = range(72), (0, 3)
MIB = 1 << 20
FOR_A_SESSION = 14 << 10  # docs/limits.md
FIRST_OWN, FIRST_LEAKED, LEAKED = 800_000, 1_000_000, 600_000
RULES = """
[prefix_list.third]
file = 'third.txt'
[[policy.picky]]
if.prefix_list = 'third'
then = 'reject'
[[policy.tag]]
add_communities = ['1:1']
"""


class Sweep:
    def __init__(self, network: Network, seed: int) -> None:
        self.random = random.Random(seed)
        self.is_server = seed % 2 == 1
        self.members = range((3, 70, 400, 2000)[seed // 2 % 4])
        self.room = (2, 12, 100)[seed // 8 % 3] * MIB
        self.per_set = self.random.choice([1, 4, 50])
        # One table to all members is then at most about 300 MB.
        self.routes = range(min(60_000, 300 * MIB // len(self.members) // (4 + 50 // self.per_set)))
        self.refused = self.random.sample(self.routes, len(self.routes) // 3)
        print(f"server: {self.is_server}, members: {len(self.members)}, room: {self.room // MIB} "
              f"MiB, routes: {len(self.routes)} in sets of {self.per_set}")

        self.kestrel = kestrel = Kestrel(network, hold_time=90)
        kestrel.more_config = RULES
        kestrel.host.write("third.txt", "\n".join(map(tables.prefix, self.refused)))
        self.best = Speaker(network, 64501).attach(kestrel, self.role("provider"), bfd=False)
        self.crowd = Crowd(network, kestrel)
        for n in self.members:
            member = self.crowd.add(self.role("customer"), bfd=False)
            if n % 20 == 1:
                member["export"] = "picky"
        self.backup = Speaker(network, 64502).attach(kestrel, self.role("provider"), bfd=False)
        for provider in (kestrel.neighbors[0], kestrel.neighbors[-1]):
            provider["send_hold_time"] = 3600  # they never read
        self.leaker = Speaker(network, 64503).attach(kestrel, self.role("peer"), bfd=False)
        self.witness = Speaker(network, 64504).attach(kestrel, self.role("customer"), bfd=False)
        self.own = 0  # routes that member 0 has added since the limit was set

    def role(self, at_a_border: str) -> str:
        return CLIENT if self.is_server else at_a_border

    def play(self) -> None:
        self.kestrel.start(self.random.choice([[], ["prlimit", f"--data={1024 * MIB}:"]]))
        self.bring_table(self.best)
        self.bring_table(self.backup)
        self.witness.connect(self.kestrel)
        self.kestrel.leave_memory(self.room + len(self.members) * FOR_A_SESSION, before_margin=True)
        self.crowd.connect(self.members)
        self.check()
        events = [self.members_return, self.provider_returns, self.readers_stall, self.leak,
                  self.routes_flap, self.reload, self.commands, self.announce_files]
        for event in self.random.sample(events, len(events)):
            print(f"{event.__name__}, from {self.kestrel.memory_kib() >> 10} MiB")
            event()
            self.check()

    def bring_table(self, speaker: Speaker) -> None:
        speaker.connect(self.kestrel)
        speaker.reading.clear()  # parsing what a server sends it would only slow the test
        speaker.send(tables.announcements(speaker, self.routes, self.per_set))
        wait_equal(lambda: self.neighbors("received")[speaker.address], len(self.routes))

    def add_an_innocent_route(self) -> None:
        self.crowd.send(0, self.crowd.update(0, [FIRST_OWN + self.own], 70_000 + self.own))
        self.own += 1

    def neighbors(self, key: str) -> dict[str, object]:
        log = self.kestrel.log()
        assert self.kestrel.process.poll() is None, log[-200:]
        closed = [line for line in log.splitlines()
                  if "down: sent" in line and "(6/2)" not in line
                  and f" {self.leaker.address}:" not in line]
        assert not closed, closed[0]
        return {each["address"]: each[key] for each in self.kestrel.query("show", "neighbors")}

    def check(self, source: Speaker | None = None) -> None:
        self.add_an_innocent_route()
        counts = {member["address"]: len(self.routes) + (self.own if n else 0)
                  - (len(self.refused) if member.get("export") == "picky" else 0)
                  for n, member in enumerate(self.crowd.members)}
        wait_equal(lambda: {address: count for address, count
                            in self.neighbors("advertised").items() if address in counts}, counts)
        ours = () if self.is_server else (self.kestrel.asn,)
        asn = (source or self.best).asn
        wait_equal(self.witness.routes, {
            **{tables.prefix(n): (*ours, asn, 100_000 + n - n % self.per_set, 1)
               for n in self.routes},
            **{tables.prefix(FIRST_OWN + n): (*ours, 1000, 70_000 + n) for n in range(self.own)}})

    def may_be_refused(self, *words: str) -> bool:
        result = self.kestrel.attempt(*words)
        assert result.returncode == 0 or "not enough memory" in result.stderr, result.stderr
        return result.returncode == 0

    def members_return(self) -> None:
        some = self.members[1:]
        for n in some:
            self.crowd.sockets[n].shutdown(socket.SHUT_RDWR)
        wait_equal(lambda: self.kestrel.summary()["established"], 4)
        for n in some:
            self.crowd.sockets.pop(n).close()
        wait_for(lambda: "idle" not in [state for address, state in self.neighbors("state").items()
                                        if address != self.leaker.address], "the server to listen")
        self.crowd.connect(some)

    def provider_returns(self) -> None:
        self.best.disconnect()
        self.check(self.backup)
        self.bring_table(self.best)

    def readers_stall(self) -> None:
        self.crowd.reading.clear()
        self.best.disconnect()
        wait_equal(lambda: self.neighbors("received")[self.best.address], 0)
        self.bring_table(self.best)
        self.add_an_innocent_route()
        self.crowd.reading.set()

    def routes_flap(self) -> None:
        firsts = self.routes[::self.per_set]
        for first in (some := self.random.sample(firsts, len(firsts) // 3)):
            self.best.send(tables.withdrawals(self.routes[first:first + self.per_set]))
        for first in some:
            self.best.send(tables.announcements(self.best, self.routes[first:first + self.per_set],
                                                self.per_set))

    def leak(self) -> None:
        if self.random.random() < 0.5:
            self.crowd.reading.clear()
        self.leaker.connect(self.kestrel)
        with contextlib.suppress(OSError):
            for first in range(FIRST_LEAKED, FIRST_LEAKED + LEAKED, 10_000):
                self.leaker.send(tables.announcements(self.leaker, range(first, first + 10_000), 1))
                self.add_an_innocent_route()
        self.kestrel.ctl("disable", self.leaker.address)
        self.crowd.reading.set()

    def reload(self) -> None:
        plain = [member for member in self.crowd.members if "export" not in member]
        for member in plain:
            member["export"] = "tag"
        self.kestrel.write_config()
        self.may_be_refused("plan")
        if self.may_be_refused("reload", "--confirm", "600"):
            time.sleep(self.random.random())
            self.kestrel.ctl("rollback")
        for member in plain:
            del member["export"]

    def commands(self) -> None:
        self.kestrel.ctl("refresh", self.witness.address, "--out")
        self.may_be_refused("show", "routes")
        self.may_be_refused("show", "metrics")
        self.kestrel.ctl("drain", self.best.address, "--wait", "1")
        self.check(self.backup)
        self.best.disconnect()
        self.kestrel.ctl("enable", self.best.address)
        self.bring_table(self.best)

    def announce_files(self) -> None:
        files = [str(self.kestrel.host.write(f"{first}.txt", "\n".join(
            f"{first}.0.{n >> 8}.{n & 255}/32" for n in range(20_000)))) for first in range(41, 47)]
        clients = [start_kestrelctl(self.kestrel, "announce", "--file", file, "--lease", "600")
                   for file in files]
        errors = [client.communicate(timeout=PATIENCE)[1] for client in clients]
        self.add_an_innocent_route()
        for file, error in zip(files, errors):
            assert not error or b"not enough memory" in error, error
            if not error:
                self.kestrel.ctl("withdraw", "--file", file)


@pytest.mark.parametrize("seed", SEEDS)
def test_memory_sweep(network: Network, full_size: bool, seed: int) -> None:
    if seed not in SHORT_SEEDS and not full_size:
        pytest.skip("the whole sweep runs with --full-size")
    sweep = Sweep(network, seed)
    sweep.play()
    sweep.kestrel.stop()
