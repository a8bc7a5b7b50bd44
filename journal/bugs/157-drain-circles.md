# A drain made packets circle inside the AS (mended in part)

**Found by:** a model testing the operator's tools.

**How it showed:** About 2% of the packets ran out of TTL when the next internal router was a BIRD with its defaults. Between two
inner Kestrels, or when the other end drains, a few did in about half the drains.

**Cause:** While the draining router keeps a tagged route in use so that the others move first, it sent that route inside with its
old LOCAL_PREF. A router that does not act on the tag therefore moved last.

**Fix:** A learned route with GRACEFUL_SHUTDOWN always goes to internal neighbors with LOCAL_PREF 0 (RFC 8326 §4).

**Test:** `test_drain_circles_with_bird_inside` in `tests/system/operations/test_drain_circles.py`.

**Cost:** None.

**Still open:** Two races, each with a test that is expected to fail. Inner routers all move on the same announcement, in no
order, and only a tunnel or a protocol that orders them could prevent that. And a tag that the neighbor sends is acted on at once,
with no wait for our other routers. Both last for milliseconds, which the brief allows, but the manual had promised that no packet
circles.

Neither was mended along with 158. Inner routers would have to know their order on each other's paths (RFC 6976), which BGP does not
tell them. For a neighbor's tag, routes could linger as in 158, but only on a timer for each route, since tags come singly and the
neighbor does not say how long it will wait. Waiting too long would turn a few circling packets into lost ones.

**Failed attempts:** [Two prototypes](../experiments/next-hops-and-drain-order.patch) were run on a busy machine.

In the first, a router waits before it acts on news from a router that is not adjacent, so that the one nearer to the new exit moves first. Each row is one run of `test_drain_circles_among_kestrels`, with 10,000 prefixes.

| wait | packets that circled in six drains |
| --- | --- |
| none | 101, 94, 3, 62, 84, 0 |
| 100 ms | 0, 3, 14, 313, 17, 3 |
| 400 ms | 0, 0, 0, 0, 0, 0 |

So it works only if the wait outlasts the other router's kernel writes, which take seconds for a full table. It orders only two routers, since a longer row needs a distance, and the test's routes have no metric. The prototype also waits outside drains, and blocks the thread.

In the second, a route that a neighbor has tagged keeps its preference here, while iBGP neighbors get it at 0 and move first. Nothing then ends that state: 6 s after the tag, traffic still went to the tagged provider and not to an equal one, against RFC 8326.
No packet circled in two runs with it, but none did in two runs without it either.

## The drained router moved before a late one (mended)

**How it showed:** With a single inner router, 59 packets circled in one drain of a full CI run. Beside the whole suite on 8 cores, one drain in 60
did it again. Its packets ran out of TTL at the drained router, so they had circled between that and the inner one.

**Cause:** The wait between two steps began when the drained router's own table was settled. The other border then had that one wait to write
its kernel and announce, and the inner router to write its own. A full table or a busy kernel takes longer.

**Fix:** The wait begins after two rounds of SYNC and SYNCED with every iBGP neighbor (`core/router/router_sync.cpp`). After the first, each has offered
its own routes. After the second, each has moved to the others'.

**Test:** `test_a_drain_waits_for_a_late_router` pauses either router for longer than the wait.

| considered | why not |
| --- | --- |
| a longer wait | any length is too short for some table |
| wait until another route has arrived for each prefix | some have none, and an inner router sends nothing when it moves |
| ASK and ANSWER | they go to a path's source, and an inner router is the source of none |
| reply only once TCP has acknowledged everything | among many neighbors some keepalive is nearly always under way. The wait covers the time of flight |

**Cost:** A step can take the 30 s that already bounded it if another router never settles, as with a neighbor that reads nothing.

**Not covered:** Other makes, sessions without catalogs (so those with ADD-PATH) and routers behind a reflector have only the wait. So has a stop.
