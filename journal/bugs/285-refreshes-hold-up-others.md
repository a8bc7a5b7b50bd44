# A stream of ROUTE-REFRESHes held up reloads and others' new routes

**Found by:** a model testing the daemon under stress.

**How it showed:** While one peer kept asking for the table, a change of any export rule held new routes for 30 s and a reload for 19 s. Later swaps no longer sent withdrawals first, and tripped a customer's limit.

**Cause:** A change of policy counted as over only when no table was being marked for any reason.

**Fix:** A marking records whose resend is due to policy, and only that is waited for (`Exporter::is_applying_policy`).

**Tests:** `tests/system/stress/test_refreshes_hold_up_others.py`, and `ExportChange.EndsThoughANeighborKeepsAskingForTheTable`.

**Cost:** None.
