# The lab's account of time was wrong on bad links

**Found by:** reading the report of `scenarios/bad-links`.

**How it showed:** After `unmute`, 20 prefixes were sent, and "the fewest" was 32. And a repair that waited for a link with 40% loss was put down to a `hold` of 1.6 s.

**Cause:** The least work counted a whole table for every session that returned, but after `check-routes` a silent session may never have ended. A daemon whose output is stuck behind a lossy link is unsettled and asleep, just like one that holds a route.

**Fix:** A session that may have outlasted its silence counts nothing, so the figure is a lower bound again. A fault beside a lossy link has no least work, as it has no single stable state.
While any link is lossy, no time is called a hold. Leaving out only the link's two ends was not enough in principle: a router further on may wait for a catalog that has yet to cross it. The price is that true holds then show as `unknown`.

**Tests:** `LeastWork.ASessionThatMayHaveOutlastedItsCutNeedsNoNewTable`, `LeastWork.AFaultBesideALossyLinkHasNone` and `PossibleHolds.*`.
