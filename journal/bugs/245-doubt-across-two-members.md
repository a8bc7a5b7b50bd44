# A silent customer's routes flapped between providers that peer on other routers

**Found by:** a model checking a record of the core against the promises.

**How it showed:** Two providers had the customer on their edge routers, and peered on their cores. When it fell silent, an upstream lost its routes again and again.

**Cause:** Each edge sent preference 0, and each core moved to the other's route. A route that became worse took a detour only if the backup was internal, so both withdrew from everyone, and then returned in step.

**Fix and cost:** The toss of [246](246-two-backups-never-settle.md) ends the flapping.

**Test:** `tests/system/deadlines/test_doubt_across_two_members.py`, and the story `Lockstep`.

**On the new core** the upstream still lost routes for a moment in 6 of 96 runs on busy cores, up to all 100,000. The guess was that the two doubts began a second apart. That was wrong:
in those that were read they began within 0.07 s, and the one that was traced lost its routes when the customer came back. One provider then announced its route to the other and to the upstream. The other, which had only its edge's
route at preference 0, moved at once, and its withdrawal overtook that announcement.

Such a route now stays until the winner's source has answered a question (`Holds::could_overtake`), which costs 40 ms and that answer's way. The story `ManyDoubts.TheEndOfOneTakesNoRouteFromAMemberThatUsesTheOther` failed before.

**The rest:** 4 of 120 runs still lost 586 to 3,698 of the routes. A winner that came in a plain UPDATE cannot be asked about, and got no stay. That story failed at once without catalogs between the providers.
That exception is deleted, so such a route [leaves in turn](680-leaving-in-turn.md) like any other. The large table then lost no route in 180 runs, against 2 of 60 beside them, and the tests have lost their marks.
The stay is a timer here, since a router cannot know what a third has heard.

Its cost is that a router whose only route is a colleague's doubted or drained one takes a new route from other software 0.1 s later, or 0.8 s and more if that AS has the lower number. This was not measured.

**Failed attempts:** A detour for a lost preference kept a single route, but not 100,000 in 2 of 4 runs. It [made a loop](218-detour-makes-a-loop.md), and was undone.
