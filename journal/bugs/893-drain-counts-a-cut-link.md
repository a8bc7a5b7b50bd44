# `drain` counted a route over a cut link as another route

**Found by:** a model testing the operator's tools. The released version has the case of the cut link too.

**How it shows:** `drain --keep` says that no prefix lacks another route, although no traffic has moved. The only other route is over a link that is already suspect, or is the stale route of a neighbor that has crashed.

**Cause:** `Drain::list` asks `Source::is_eligible`, which also holds for doubted and stale sources.

**Fix:** It asks `is_usable`.

**Test:** `tests/system/operations/test_drain_counts_a_cut_link_as_another_route.py`. Both triggers failed before the fix.

**Cost:** By reading, it also lists the prefixes of a neighbor that has restarted and is still sending its table, which errs on the safe side.
