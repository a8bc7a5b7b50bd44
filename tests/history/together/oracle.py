"""What the manual says that each node holds once the mesh is stable, or may ever be sent."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace

from .design import Block, Design, End, Node
from .rules import Ends, Route, Rule

PREFERENCES = {"customer": 300, "peer": 200, "provider": 100}
Table = dict[Block, Route]
Way = tuple[int, ...]  # the nodes that a route has passed, from its origin


@dataclass
class State:
    """All that the stable state depends on."""

    absent: set[int] = field(default_factory=set)
    cut: set[frozenset[int]] = field(default_factory=set)
    withdrawn: set[tuple[int, Block]] = field(default_factory=set)
    swapped: set[int] = field(default_factory=set)  # these use their second sets of rules

    def is_up(self, one: int, other: int) -> bool:
        return not {one, other} & self.absent and frozenset((one, other)) not in self.cut


def _through(rules: Sequence[Rule], route: Route | None, ends: Ends, block: Block) -> Route | None:
    for rule in [] if block.covers else rules:
        route = route and rule.apply(route, ends)
    return route


def passed(block: Block, route: Route, sender: Node, receiver: Node,
           swaps: tuple[bool, bool]) -> Route | None:
    """The route as the receiver accepts it."""
    out, back = sender.ends[receiver.number], receiver.ends[sender.number]
    if route.via == receiver.number or (block.covers and not out.flowspec):
        return None
    if out.relationship == "internal":
        if route.sender == "internal" and receiver.make != "script":
            return None
        return replace(route, sender="internal", via=sender.number)
    if receiver.asn in route.path or (
            out.relationship != "customer" and route.kind not in ("own", "customer")):
        return None
    sent = _through(out.exports[swaps[0]], route, Ends(sender.asn, receiver.asn, block.version),
                    block)
    arrived = sent and replace(
        sent, path=(sender.asn, *sent.path), preference=PREFERENCES[back.relationship],
        kind=back.relationship, sender=back.relationship, via=sender.number)
    return _through(back.imports[swaps[1]], arrived, Ends(receiver.asn, sender.asn, block.version),
                    block)


def _rank(route: Route) -> tuple[int, ...]:
    return (route.via is not None, -route.preference, len(route.path), route.origin,
            route.sender == "internal", route.via or 0)


class Stable:
    """The nodes decide in turn until none changes. The business rules leave one such state."""

    def __init__(self, design: Design, state: State) -> None:
        self._design, self._state = design, state
        self.best: list[Table] = [{} for _ in design.nodes]
        for _ in range(100):
            before = list(self.best)
            for node in design.nodes:
                if node.number not in state.absent:
                    self.best[node.number] = self._decide(node)
            if self.best == before:
                return
        raise AssertionError("the design has no stable state")

    def offers(self, node: Node, block: Block) -> Iterator[Route]:
        for end in node.ends.values():
            sender = self._design.nodes[end.neighbor]
            route = self.best[sender.number].get(block)
            if (route and self._state.is_up(node.number, sender.number)
                    and not self._hides(sender, sender.ends[node.number], block)):
                swaps = sender.number in self._state.swapped, node.number in self._state.swapped
                if offer := passed(block, route, sender, node, swaps):
                    yield offer

    def has_provider(self, node: Node, version: int) -> bool:
        return any(offer.sender == "provider" for block in self._design.blocks
                   if block.version == version and not block.covers
                   for offer in self.offers(node, block))

    def _has_learned(self, node: Node, *blocks: Block) -> bool:
        return any(any(self.offers(node, block)) for block in blocks)

    def _hides(self, node: Node, end: End, block: Block) -> bool:
        if not node.aggregate or end.relationship not in ("provider", "peer"):
            return False
        aggregate, parts = node.aggregate
        return block in parts and self.best[node.number].get(aggregate) == Route()

    def _decide(self, node: Node) -> Table:
        table = {block: route for block, route in node.offers.items()
                 if (node.number, block) not in self._state.withdrawn}
        if node.make == "script":
            return table
        if node.aggregate and self._has_learned(node, *node.aggregate[1]):
            table[node.aggregate[0]] = Route()
        if node.standby and not self._has_learned(node, node.standby[1]):
            table[node.standby[0]] = Route()
        for block in self._design.blocks:
            offers = list(self.offers(node, block))
            if block.covers:
                cover = next((table[wider] for wider in block.covers if wider in table), None)
                offers = [offer for offer in offers
                          if not offer.path or cover and cover.path[:1] == offer.path[:1]]
            if offers and block not in table:
                table[block] = min(offers, key=_rank)
        return table


def possible(design: Design, block: Block) -> Iterator[tuple[Way, Route]]:
    """Every route that any faults and reloads could bring to a scripted neighbor."""
    def onward(way: Way, routes: set[Route]) -> Iterator[tuple[Way, Route]]:
        sender = design.nodes[way[-1]]
        if sender.make == "script" and len(way) > 1:
            yield from ((way, route) for route in routes)
            return
        for number in sender.ends.keys() - set(way):
            arrived = {offer for route in routes for one in (False, True) for other in (False, True)
                       if (offer := passed(block, route, sender, design.nodes[number],
                                           (one, other)))}
            if arrived:
                yield from onward((*way, number), arrived)

    for node in design.nodes:
        if block in node.offers:
            yield from onward((node.number,), {node.offers[block]})
        elif any(block is condition[0] for condition in (node.aggregate, node.standby)
                 if condition):
            yield from onward((node.number,), {Route()})
