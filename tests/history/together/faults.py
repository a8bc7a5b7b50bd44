"""Seeded faults and changes, each in a thread of its own, and the record of when they held."""

import collections
import contextlib
import itertools
import math
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future
from dataclasses import dataclass, field

from harness.firewall import dropping
from harness.paths import KESTRELD
from harness.waiting import wait_for

from .design import Block, Node
from .mesh import Mesh
from .scripts import Script

Subject = int | frozenset[int] | tuple[int, Block]  # a node, a link, or a node's offer
Kind = Callable[[random.Random], Iterator[None]]  # it yields while the fault is in force


@dataclass
class Spell:
    """From `start` to `end` it may be in force, and between the two others it surely is."""

    kind: str
    subject: Subject
    start: float
    end: float = math.inf
    sure_start: float = math.inf
    sure_end: float = math.inf
    thread: int = field(default_factory=threading.get_ident)


class Faults:
    def __init__(self, mesh: Mesh, threads: Executor, seed: int) -> None:
        self._mesh, self._threads, self._random = mesh, threads, random.Random(seed)
        self.spells: list[Spell] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self._busy: dict[Subject, threading.Lock] = collections.defaultdict(threading.Lock)
        self._lasting = contextlib.ExitStack()

    def play_round(self, seconds: float, count: int, lasting: bool) -> None:
        """With `lasting`, four more faults stay in force until the next round."""
        self.heal()
        kinds = [self._kill, self._pause, self._pause, self._cut, self._cut, self._cut, self._flap,
                 self._lose, self._hang_up, self._deafen, self._upgrade, self._upgrade,
                 self._upgrade, self._reload, self._reload, self._reload, self._command,
                 self._command, *[self._turn_condition] * 3, *[self._withdraw] * 4]
        jobs: list[Future[None]] = []
        for _ in range(count):
            start = self._random.uniform(0, seconds)
            length = min(self._random.choice([self._random.uniform(0.2, 2.9)] * 3
                                             + [self._random.uniform(3, 24)]), seconds + 1 - start)
            jobs.append(self._threads.submit(self._play, self._random.choice(kinds), start, length,
                                             random.Random(self._random.random())))
        for job in jobs:
            job.result()
        kinds = [self._kill, self._cut, self._cut, self._hang_up, self._withdraw]
        # Only the hold timer finds a pause, so it comes nearest to the deadline.
        kinds = [self._pause, self._turn_condition, *self._random.choices(kinds, k=2)]
        for kind in kinds if lasting else []:
            self._lasting.enter_context(self._in_force(kind, self._random))

    def heal(self) -> None:
        self._lasting.close()

    def _play(self, kind: Kind, start: float, length: float, chance: random.Random) -> None:
        time.sleep(start)
        with self._in_force(kind, chance):
            time.sleep(length)

    @contextlib.contextmanager
    def _in_force(self, kind: Kind, chance: random.Random) -> Iterator[None]:
        earlier = len(self.spells)
        with contextlib.contextmanager(kind)(chance):
            own = [spell for spell in self.spells[earlier:]
                   if spell.thread == threading.get_ident() and spell.end == math.inf]
            for spell in own:
                spell.sure_start = time.monotonic()
            yield
            for spell in own:
                spell.sure_end = time.monotonic()

    @contextlib.contextmanager
    def _spell(self, kind: str, subject: Subject) -> Iterator[bool]:
        """False if another fault has the subject."""
        if not self._busy[subject].acquire(blocking=False):
            yield False
            return
        spell = Spell(kind, subject, time.monotonic())
        self.spells.append(spell)
        self.counts[kind] += 1
        try:
            yield True
        finally:
            spell.end = time.monotonic()
            self._busy[subject].release()

    def _router(self, chance: random.Random, *makes: str) -> Node:
        return chance.choice([node for node in self._mesh.design.routers
                              if not makes or node.make in makes])

    def _link(self, chance: random.Random) -> frozenset[int]:
        node = self._router(chance)
        return frozenset((node.number, chance.choice(
            [number for number in node.ends if number not in self._mesh.scripts])))

    @contextlib.contextmanager
    def _dropping(self, link: frozenset[int], match: str = "", ways: int = 2) -> Iterator[None]:
        one, other = (self._mesh.speakers[number] for number in link)
        with contextlib.ExitStack() as rules:
            for near, far in [(one, other), (other, one)][:ways]:
                rules.enter_context(dropping(near.host, f"ip saddr {far.address} {match}"))
            yield

    def _absence(self, kind: str, node: Node, begin: signal.Signals,
                 end: Callable[[], None]) -> Iterator[None]:
        with self._spell(kind, node.number) as is_free:
            if is_free:
                self._mesh.signal(node, begin)
                self._mesh.state.absent.add(node.number)
            yield
            if is_free:
                self._mesh.state.absent.discard(node.number)
                end()

    def _kill(self, chance: random.Random) -> Iterator[None]:
        node = self._router(chance)

        def restart() -> None:
            self._mesh.start(node)
            if node.has_crowd:
                self._mesh.call_crowd()
        return self._absence("kill", node, signal.SIGKILL, restart)

    def _pause(self, chance: random.Random) -> Iterator[None]:
        node = self._router(chance)
        return self._absence("pause", node, signal.SIGSTOP,
                             lambda: self._mesh.signal(node, signal.SIGCONT))

    def _cut(self, chance: random.Random) -> Iterator[None]:
        link, ways = self._link(chance), chance.choice([1, 2, 2])
        with self._spell("cut", link) as is_free, contextlib.ExitStack() as undo:
            if is_free:
                undo.enter_context(self._dropping(link, ways=ways))
                self._mesh.state.cut.add(link)
                undo.callback(self._mesh.state.cut.discard, link)
            yield

    def _flap(self, chance: random.Random) -> Iterator[None]:
        link = self._link(chance)
        for _ in range(3):
            with self._spell("cut", link) as is_free:
                if is_free:
                    with self._dropping(link):
                        time.sleep(0.7)
            time.sleep(1.5)
        yield

    def _lose(self, chance: random.Random) -> Iterator[None]:
        link = self._link(chance)
        with self._spell("loss", link) as is_free:
            if is_free:
                with self._dropping(link, "numgen random mod 100 < 10"):
                    time.sleep(8)
        yield

    def _hang_up(self, chance: random.Random) -> Iterator[None]:
        number, script = chance.choice(list(self._mesh.scripts.items()))
        with self._spell("hang-up", number) as is_free, contextlib.ExitStack() as undo:
            if is_free:
                script.is_wanted.clear()
                self._mesh.state.absent.add(number)
                undo.callback(script.is_wanted.set)
                undo.callback(self._mesh.state.absent.discard, number)
            yield

    def _deafen(self, chance: random.Random) -> Iterator[None]:
        number, script = chance.choice(list(self._mesh.scripts.items()))
        with self._spell("stalled reader", number) as is_free, contextlib.ExitStack() as undo:
            if is_free:
                script.reading.clear()
                undo.callback(script.reading.set)
            yield

    def _withdraw(self, chance: random.Random) -> Iterator[None]:
        """From one or both of a source's sessions."""
        scripts = [script for script in self._mesh.scripts.values() if script.node.offers]
        script = chance.choice(scripts)
        return self._withdrawal([chance.choice(list(script.node.offers))],
                                scripts if chance.random() < 0.6 else [script])

    def _turn_condition(self, chance: random.Random) -> Iterator[None]:
        """Withdraws all that an aggregate or a standby route follows."""
        routers = self._mesh.design.routers
        blocks = chance.choice([node.aggregate[1] for node in routers if node.aggregate]
                               + [[node.standby[1]] for node in routers if node.standby])
        return self._withdrawal(blocks, list(self._mesh.scripts.values()))

    def _withdrawal(self, blocks: list[Block], scripts: list[Script]) -> Iterator[None]:
        with contextlib.ExitStack() as undo:
            for script, block in itertools.product(scripts, blocks):
                offer = script.node.number, block
                if block in script.node.offers and undo.enter_context(
                        self._spell("withdrawal", offer)):
                    script.set_offered(block, False)
                    self._mesh.state.withdrawn.add(offer)
                    undo.callback(script.set_offered, block, True)
                    undo.callback(self._mesh.state.withdrawn.discard, offer)
            yield

    def _upgrade(self, chance: random.Random) -> Iterator[None]:
        """Other faults may hit it half way, and it excuses nothing."""
        node = self._router(chance, "kestrel", "released")
        daemon = self._mesh.daemons[node.number]
        with self._spell("upgrade", node.number) as is_free:
            if is_free:
                if node.make == "kestrel" or chance.random() < 0.4:
                    daemon.install_program(KESTRELD)
                daemon.begin_upgrade()
        yield

    def _insist(self, node: Node, *words: str) -> None:
        """An upgrade may drop a request."""
        wait_for(lambda: self._mesh.daemons[node.number].attempt(*words).returncode == 0,
                 f"node {node.number} to obey {words}")

    def _reload(self, chance: random.Random) -> Iterator[None]:
        node = self._router(chance, "kestrel")
        with self._spell("reload", node.number) as is_free:
            if is_free:
                self._mesh.state.swapped.symmetric_difference_update({node.number})
                self._mesh.configure(node)
                self._mesh.daemons[node.number].write_config()
                self._insist(node, "reload")
        yield

    def _command(self, chance: random.Random) -> Iterator[None]:
        node, block = chance.choice([(node, block) for node in self._mesh.design.routers
                                     for block in node.offers if block.covers])
        with self._spell("filter", node.number) as is_free:
            if is_free:
                self._insist(node, "filter", "destination", block.prefixes[0], "discard")
                self._mesh.state.withdrawn.discard((node.number, block))
        yield
