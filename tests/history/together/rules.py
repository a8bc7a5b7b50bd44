"""Routes, and rules both as the daemon reads them and as the manual says that they act."""

from collections.abc import Callable
from dataclasses import dataclass, replace

RED, BLUE = "64999:1", "64999:2"
TARGET, OTHER_TARGET = "rt:64999:3", "rt:64999:7"
INCOMPLETE = 2


@dataclass(frozen=True)
class Route:
    path: tuple[int, ...] = ()
    communities: frozenset[str] = frozenset()  # standard and extended
    origin: int = 0
    med: int | None = None
    preference: int = 400
    kind: str = "own"  # what its AS learned it from
    sender: str = "own"  # what its router learned it from: the same, or "internal"
    via: int | None = None  # the node that sent it

    def tagged(self, community: str) -> "Route":
        return replace(self, communities=self.communities | {community})


@dataclass(frozen=True)
class Ends:
    own: int
    neighbor: int
    version: int  # of the prefix


@dataclass(frozen=True)
class Rule:
    text: str
    apply: Callable[[Route, Ends], Route | None]


def _prepended(route: Route, asn: int, times: int) -> Route:
    return replace(route, path=(asn,) * times + route.path)


IMPORTS = [
    Rule(f'if.all_communities = ["{RED}", "{BLUE}"], add_communities = "100:PEER"',
         lambda r, e: r.tagged(f"100:{e.neighbor}") if {RED, BLUE} <= r.communities else r),
    Rule('if.extended_community = "rt:64999:1-5", then = "reject"',
         lambda r, e: None if TARGET in r.communities else r),
    Rule(f'if.community = "{RED}", prepend = 2',
         lambda r, e: _prepended(r, e.neighbor, 2) if RED in r.communities else r),
    Rule(f'if.community = "{BLUE}", set_origin = "incomplete"',
         lambda r, e: replace(r, origin=INCOMPLETE) if BLUE in r.communities else r),
    Rule('if.next_hop = "neighbor", add_communities = "101:1"',
         lambda r, e: r.tagged("101:1") if e.version == 4 else r),
]
EXPORTS = [
    Rule('if.from = "customer", add_communities = "102:PEER"',
         lambda r, e: r.tagged(f"102:{e.neighbor}") if r.sender == "customer" else r),
    Rule('if.community = "64998:PEER", then = "reject"',
         lambda r, e: None if f"64998:{e.neighbor}" in r.communities else r),
    Rule('remove_communities = "rt:*:*"',
         lambda r, e: replace(r, communities=r.communities - {TARGET, OTHER_TARGET})),
    Rule(f'if.community = "{RED}", add_communities = "{OTHER_TARGET}"',
         lambda r, e: r.tagged(OTHER_TARGET) if RED in r.communities else r),
    Rule('unless.from = ["own", "internal"], prepend = 1',
         lambda r, e: r if r.sender in ("own", "internal") else _prepended(r, e.own, 1)),
    Rule('add_communities = "103:PEER"', lambda r, e: r.tagged(f"103:{e.neighbor}")),
]
# MEDs pass only between a router and a scripted neighbor, so no decision needs them.
FROM_SCRIPTS = [
    Rule('if.med = "400-600", add_communities = "104:1"',
         lambda r, e: r.tagged("104:1") if r.med == 500 else r),
    Rule("remove_med = true", lambda r, e: replace(r, med=None)),
]
TO_SCRIPTS = [
    Rule(f'if.community = "{BLUE}", add_med = 5',
         lambda r, e: replace(r, med=5) if BLUE in r.communities else r),
]
