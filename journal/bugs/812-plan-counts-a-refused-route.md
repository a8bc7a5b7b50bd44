# `plan` counted a route that the kernel had refused

**Found by:** a model testing the operator's tools.

**How it showed:** Another route had the prefix and our metric, so ours was refused and never advertised. `plan` still counted it as lost, gained or altered for each neighbor.

**Cause:** The forecast left out only the prefixes that we never offer to the kernel.

**Fix:** A prefix that the kernel refuses counts as not advertised for as long as its route comes from the same source. If the reload would move it, or change whether `install` takes it, a `Not known:` line says so.

**Test:** `tests/system/operations/test_plan_counts_a_refused_route.py`.

**Cost:** None was measured. The forecast asks one more question for each route that it exports.
