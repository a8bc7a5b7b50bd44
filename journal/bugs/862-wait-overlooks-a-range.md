# `wait established` confirmed a typo that had cut off a whole range

**Found by:** a model testing the clients and connectors. c543695c has it too.

**How it showed:** After `reload --confirm` with a wrong `asn` or prefix in a `range`, every session was gone, and the wait succeeded at once.

**Cause:** The reload forgets callers that no longer match. The wait looked only at the neighbors that exist.

**Fix:** A reload that removes an established caller notes the ranges that stand in its place: one that still covers its address, and any new one. The wait goes on until each has had a session, as it does for a neighbor whose `address` was changed.
Waiting for every range would be simpler, but a range may rightly have no caller, and scripts that work today would time out.

**Test:** `tests/system/operations/test_wait_overlooks_a_range.py`. Both typos failed before.

**Cost:** If one reload removes a range in use and adds an unrelated one, the wait needs a caller there. An upgrade or the next reload forgets the note. Nothing was measured.
