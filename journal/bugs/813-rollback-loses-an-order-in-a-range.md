# A rollback put a range's disabled neighbor back into service (open)

**Found by:** a model testing the operator's tools.

**How it showed:** A neighbor of a range was disabled, and was enabled after a reload and its rollback. Either the reload had mistyped the AS of an `"external"` range and the neighbor called meanwhile, or it had moved the neighbor out of a range that then filled.

**Cause:** In the first case `NeighborOrders::drop_superseded` takes the caller, whose OPEN was refused, for the old neighbor, and drops its order. In the second, `Roster::add_callers` gives the range's place to the newcomer's session, and an order cannot outlive its neighbor.

**Attempt:** [The patch](../experiments/order-outlives-a-refused-caller.patch) keeps the order if a range's caller has another AS. It mended the first case, and the second still failed. We applied it and undid it: the configured AS also differs for the very same neighbor, so a rollback disabled one that the operator had enabled again.
Skipping only a caller that has never had a session was not tried. The second case needs orders that are kept by address, as penalties are, and that was not built.

**Test:** `tests/system/operations/test_rollback_returns_a_disabled_caller_to_service.py`, which is marked.
