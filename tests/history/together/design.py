"""A seeded mesh: its routers, scripted neighbors, sessions, rules and prefixes."""

import random
from collections.abc import Sequence
from dataclasses import dataclass, field

from . import rules
from .rules import Route, Rule

OPPOSITE = {"customer": "provider", "provider": "customer", "peer": "peer", "internal": "internal"}
DEFAULT_ROUTES: list[bool | str] = [False, True, "while-provider"]
FIRST_TAIL = 100_000
BULK = 2_400  # groups of prefixes, which is enough to start a wave


@dataclass(frozen=True, eq=False)
class Block:
    """Prefixes that every rule treats alike, or the one destination of a FlowSpec rule."""

    prefixes: tuple[str, ...]
    covers: tuple["Block", ...] = ()  # of a FlowSpec rule: the routes to it, narrowest first

    @property
    def version(self) -> int:
        return 6 if ":" in self.prefixes[0] else 4

    def tail(self, index: int) -> tuple[int, ...]:
        """In a large block, each prefix has an origin of its own."""
        return (FIRST_TAIL + index,) if len(self.prefixes) == BULK else ()

    def address(self, last: int) -> str:
        return self.prefixes[0].removesuffix("0/24") + str(last)


@dataclass(eq=False)
class End:
    """A session, as one node is configured for it. A reload swaps the two sets of rules."""

    neighbor: int
    relationship: str
    imports: tuple[Sequence[Rule], Sequence[Rule]] = (), ()
    exports: tuple[Sequence[Rule], Sequence[Rule]] = (), ()
    add_path: bool = False
    flowspec: bool = False
    default_route: bool | str = False


@dataclass(eq=False)
class Node:
    number: int  # its identifier rises with this
    asn: int
    make: str  # "kestrel", "released", "bird" or "script"
    ends: dict[int, End] = field(default_factory=dict)
    offers: dict[Block, Route] = field(default_factory=dict)  # all that it may originate
    aggregate: tuple[Block, list[Block]] | None = None  # and its parts
    standby: tuple[Block, Block] | None = None  # and what it stands by for
    has_crowd: bool = False

    @property
    def is_kestrel(self) -> bool:
        return self.make in ("kestrel", "released")


class Design:
    def __init__(self, seed: int, with_released: bool) -> None:
        self._random = random.Random(seed)
        self.nodes: list[Node] = []
        self.blocks: list[Block] = []  # the routes first, then the FlowSpec rules
        self._filters: list[Block] = []
        makes = ["kestrel"] * 6 + ["bird", "released" if with_released else "kestrel"]
        self._random.shuffle(makes)
        members = [self._add_member(64500 + place, make) for place, make in enumerate(makes)]
        self._join(members)
        self.routers = list(self.nodes)
        self._add_features([member for member in members if member[0].make == "kestrel"])
        for router in self.routers:
            if router.is_kestrel:
                self._add_script(router, self._random.choice(["customer", "provider", "peer"]))
        for router in self.routers:
            self._draw_rules(router)
        self.scripts = self.nodes[len(self.routers):]
        self.blocks += self._filters

    def _add_node(self, asn: int, make: str) -> Node:
        self.nodes.append(Node(len(self.nodes), asn, make))
        return self.nodes[-1]

    def _add_block(self, *prefixes: str) -> Block:
        self.blocks.append(Block(prefixes))
        return self.blocks[-1]

    def _add_filter(self, *covers: Block) -> Block:
        self._filters.append(Block((covers[0].address(7) + "/32",), covers))
        return self._filters[-1]

    def _add_member(self, asn: int, make: str) -> list[Node]:
        size = 2 if make != "bird" and asn % 3 == 0 else 1
        routers = [self._add_node(asn, make) for _ in range(size)]
        if size == 2:
            self._connect(routers[0], routers[1], "internal")
        own = self._add_block(f"30.0.{asn % 100}.0/24")
        for router in routers:
            router.offers[own] = Route()
        if make == "kestrel":
            routers[0].offers[self._add_filter(own)] = Route()
        return routers

    def _connect(self, near: Node, far: Node, relationship: str) -> End:
        makes = {near.make, far.make}
        add_path = makes <= {"kestrel", "released"} and self._random.random() < 0.15
        for one, other, word in ((near, far, relationship), (far, near, OPPOSITE[relationship])):
            one.ends[other.number] = End(other.number, word, add_path=add_path,
                                         flowspec=makes <= {"kestrel", "script"})
        return near.ends[far.number]

    def _join(self, members: list[list[Node]]) -> None:
        pick = self._random.choice
        for place, member in enumerate(members):
            earlier = self._random.sample(members[:place], min(place, 3))
            words = ["peer"] if place == 1 else ["provider", "provider", "peer"]
            for other, word in zip(earlier, words):
                self._connect(pick(member), pick(other), word)

    def _add_script(self, router: Node, relationship: str, asn: int | None = None) -> Node:
        script = self._add_node(asn or 65000 + len(self.nodes), "script")
        end = self._connect(router, script, relationship)
        if router.make == "kestrel" and relationship == "customer":
            end.default_route = self._random.choice(DEFAULT_ROUTES)
        return script

    def _offer(self, block: Block, *scripts: Node) -> None:
        words = [rules.RED, rules.BLUE, f"64998:{self._random.choice(self.routers).asn}"]
        communities = {word for word in words if self._random.random() < 0.5}
        if self._random.random() < 0.2:
            communities.add(rules.TARGET)
        for script in scripts:
            script.offers[block] = Route(communities=frozenset(communities),
                                         med=self._random.choice([None, 500]))

    def _add_features(self, members: list[list[Node]]) -> None:
        routers = [router for member in members for router in member]
        single = [member[0] for member in members if len(member) == 1]
        watched = []
        for place, member in enumerate(self._random.sample(members, 3)):
            home = self._random.choice(member)
            first = self._add_script(home, "customer")
            second = self._add_script(
                self._random.choice([router for router in routers if router is not home]),
                "customer", first.asn)
            aggregate = self._add_block(f"20.{place}.0.0/16")
            parts = [self._add_block(f"20.{place}.{part}.0/24") for part in (1, 2)]
            for router in member:
                router.aggregate = aggregate, parts
            plain = self._add_block(f"21.{place}.0.0/24")
            watched.append(plain)
            self._offer(parts[0], first)
            blocks = [parts[1], plain, self._add_block(f"2a00:{place + 1}::/32")]
            if place < 2:
                blocks.append(self._add_block(*(
                    f"{40 + place}.{index // 256}.{index % 256}.0/24" for index in range(BULK))))
            for block in blocks:
                self._offer(block, first, second)
            for rule in (self._add_filter(plain), self._add_filter(parts[1], aggregate)):
                first.offers[rule] = second.offers[rule] = Route()
        for place, router in enumerate(self._random.sample(single, 2)):
            router.standby = self._add_block(f"22.{place}.0.0/24"), watched[place]
        reflector = self._random.choice(single)
        client = self._add_script(reflector, "internal", reflector.asn)
        reflector.ends[client.number].add_path = client.ends[reflector.number].add_path = True
        hub = self._random.choice(routers)
        hub.has_crowd = True
        for _ in range(2):
            self._add_script(hub, "customer")

    def _draw_rules(self, router: Node) -> None:
        def draw(choices: list[Rule]) -> list[Rule]:
            return self._random.sample(choices, self._random.choice([0, 0, 0, 1, 2]))

        for end in router.ends.values():
            if router.make != "kestrel" or end.relationship == "internal":
                continue
            neighbor = self.nodes[end.neighbor]
            first = rules.FROM_SCRIPTS if neighbor.make == "script" and neighbor.offers else []
            exports = rules.EXPORTS + (rules.TO_SCRIPTS if neighbor.make == "script" else [])
            end.imports = first + draw(rules.IMPORTS), first + draw(rules.IMPORTS)
            end.exports = draw(exports), draw(exports)
