# `drain` counts a route over a cut link as another route (open)

**Found by:** a model testing the operator's tools. The released version has the case of the cut link too.

**How it shows:** `drain --keep` says that no prefix lacks another route, although no traffic has moved. The only other route is over a link that is already suspect, or is the stale route of a neighbor that has crashed.

**Cause:** `Drain::list` asks `Source::is_eligible`, which also holds for doubted and stale sources.

**Still open, with a patch that works.** [It](../experiments/drain-counts-usable-routes.patch) asks `is_usable`. Both triggers then passed in one run each, as did the control and five existing tests of `drain`.
It came too late for an independent test, so it is not applied. By reading, it would also list the prefixes of a neighbor that has restarted and is still sending its table, which errs on the safe side.

**Test:** `tests/system/operations/test_drain_counts_a_cut_link_as_another_route.py`, which is marked.
