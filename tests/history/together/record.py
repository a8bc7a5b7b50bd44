"""Judges all that the scripted neighbors were sent, and why sessions ended."""

import collections
import itertools
import time
from collections.abc import Iterator

from .checkpoint import DEFAULTS
from .design import Block
from .faults import Spell, Subject
from .mesh import Mesh
from .oracle import Way, possible
from .scripts import Event, Script, Seen

HOLD_TIME = 9
DEADLINE = HOLD_TIME + 5
LOSSES = ("kill", "pause", "cut", "hang-up", "withdrawal")
DELAYS = ("pause", "cut", "loss", "stalled reader")


def _without_prepends(route: Seen) -> Seen:
    """A poor link adds some."""
    return route._replace(path=tuple(asn for asn, _ in itertools.groupby(route.path)))


def causeless_resets(mesh: Mesh, spells: list[Spell], since: float) -> Iterator[str]:
    """Cuts and pauses may end a session only if they add up to over a third of the hold time."""
    unix_lead = time.time() - time.monotonic()
    numbers = {speaker.address: number for number, speaker in enumerate(mesh.speakers)}
    for number, daemon in mesh.daemons.items():
        if number in mesh.state.absent:
            continue
        for neighbor in daemon.query("show", "neighbors"):
            other = numbers.get(neighbor["address"], number)
            if (down := (neighbor["last_down_ns"] or 0) / 1e9 - unix_lead) < since:
                continue
            subjects = number, other, frozenset((number, other))
            silence = sum(
                {"kill": HOLD_TIME, "hang-up": HOLD_TIME, "loss": HOLD_TIME / 3,
                 "cut": spell.end - spell.start, "pause": spell.end - spell.start
                 }.get(spell.kind, 0) for spell in spells
                if spell.subject in subjects and spell.start < down < spell.end + DEADLINE)
            if silence <= HOLD_TIME / 3:
                yield f"node {number}: a healthy session ended: {neighbor}"


class Judge:
    def __init__(self, mesh: Mesh, spells: list[Spell]) -> None:
        self._mesh = mesh
        self.counts: collections.Counter[str] = collections.Counter()
        self._spells: dict[Subject, list[Spell]] = collections.defaultdict(list)
        for spell in spells:
            self._spells[spell.subject].append(spell)
        self._places = {prefix: (block, index) for block in mesh.design.blocks
                        for index, prefix in enumerate(block.prefixes)}
        self._ways: dict[tuple[int, Block, Seen], set[Way]] = collections.defaultdict(set)
        for block in mesh.design.blocks:
            for way, route in possible(mesh.design, block):
                self._ways[way[-1], block, _without_prepends(Seen.of(route))].add(way)

    def violations(self, script: Script, finish: float) -> Iterator[str]:
        number = script.node.number
        router = self._mesh.design.nodes[script.end.neighbor]
        held: dict[str, tuple[float, set[Way]]] = {}
        ending = [Event(finish, finish, name, None) for name in script.held.copy()]
        for when, burst, name, route in [*script.events, *ending]:
            if name in DEFAULTS.values() and router.ends[number].default_route:
                continue
            if (place := self._places.get(name.partition("#")[0])) is None:
                yield f"node {number} was sent {name}, which nobody originates"
                continue
            block, index = place
            if name in held and (late := self._late(block, *held.pop(name), burst)):
                yield f"node {number} held {name} at {late:.2f}, past its deadline"
            if not route:
                continue
            self.counts["announcements judged"] += 1
            tail = block.tail(index)
            path = route.path[:len(route.path) - len(tail)]
            ways = self._ways.get((number, block, _without_prepends(route._replace(path=path))))
            if not ways or path + tail != route.path:
                yield f"node {number} was sent {name} at {when:.2f} as no rules allow: {route}"
            elif index % 200 == 0:
                self.counts["of those, timed"] += 1
                held[name] = when, ways

    def _late(self, block: Block, start: float, ways: set[Way], end: float) -> float | None:
        """A moment at which a route was held, although each way to it had long been lost."""
        moments = [max(start, end), *(
            spell.sure_end for spells in self._spells.values() for spell in spells
            if start < spell.sure_end < end and spell.sure_end - spell.sure_start > DEADLINE)]
        return next((moment for moment in moments
                     if all(self._is_overdue(block, way, moment) for way in ways)), None)

    def _is_overdue(self, block: Block, way: Way, moment: float) -> bool:
        """Each router has its own deadline, which stands still while it cannot be heard."""
        links = [frozenset(pair) for pair in itertools.pairwise(way)]
        for hop in range(len(way) - 2):
            subjects: list[Subject] = [way[hop], links[hop], (way[hop], block)]
            further: list[Subject] = [*way[hop + 1:], *links[hop + 1:]]
            for loss in (spell for subject in subjects for spell in self._spells.get(subject, [])):
                if loss.kind in LOSSES and loss.sure_start < moment <= loss.sure_end:
                    still = sum(max(min(spell.end, moment) - max(spell.start, loss.start), 0)
                                for subject in further for spell in self._spells.get(subject, [])
                                if spell.kind in DELAYS)
                    if moment - loss.sure_start - still > DEADLINE * (len(way) - 2 - hop):
                        return True
        return False
