# A rollback put a range's disabled neighbor back into service (mended in part)

**Found by:** a model testing the operator's tools.

**How it showed:** A neighbor of a range was disabled, and was enabled after a reload and its rollback. Either the reload had mistyped the AS of an `"external"` range and the neighbor called meanwhile, or it had moved the neighbor out of a range that then filled.

**Cause:** In the first case `NeighborOrders::drop_superseded` takes the caller, whose OPEN was refused, for the old neighbor, and drops its order. In the second, `Roster::add_callers` gives the range's place to the newcomer's session, and an order cannot outlive its neighbor.

**Fix:** A range's caller of another AS no longer supersedes the order. That mends the first case, at no cost that we know of.

**Still open:** The second case still failed with that change. It needs orders that are kept by address, as penalties are, and that was not built.

**Test:** `tests/system/operations/test_rollback_returns_a_disabled_caller_to_service.py`. The first case failed before, and the second is marked.
