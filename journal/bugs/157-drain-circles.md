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

Neither was mended along with 158, and no code was tried. Inner routers would have to know their order on each other's paths (RFC 6976), which BGP does not
tell them. For a neighbor's tag, routes could linger as in 158, but only on a timer for each route, since tags come singly and the
neighbor does not say how long it will wait. Waiting too long would turn a few circling packets into lost ones.
