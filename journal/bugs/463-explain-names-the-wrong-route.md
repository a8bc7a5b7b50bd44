# `explain` named a route that carried no traffic

**Found by:** a model testing the operator's tools.

**How it showed:** It named a route server client's route, which is never in the kernel. It missed a connected subnet, or a static route for an own prefix, with a metric above ours.

**Cause:** It took every installed route to be in the kernel, at the metric of `[fib]`.

**Fix:** It asks Linux. It still works the answer out where Linux gives none: for a route that drops, for a prefix whose two sample addresses have longer routes, and while our route is yet to be written.

**Failed attempt:** Always asking made `announce` report that the host still forwards a blackhole, since it answers before the write.

**Test:** `tests/system/operations/test_explain_names_the_wrong_route.py`.

**Cost:** One or two lookups for each answer.

**Regressions,** found by a model testing that fix. For IPv4, Linux names the main table unless it is asked for the real one. And it answers for the host's own packets, which a rule may keep from a table of our own. A route of another table for another prefix is then not believed (`test_explain_is_wrong_with_another_table.py`).
