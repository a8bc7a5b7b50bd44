# End-of-RIB overtakes routes that are held

**Still open.**

**Found by:** a model testing the fix of [206](206-end-of-rib-after-a-split.md).

**How it showed:** While a peer's routes flapped, a new neighbor got End-of-RIB without 37 of 5,000 prefixes that had had a route throughout. They came after it.

**Cause:** By reading, `Outbox::gather` passes over rows that are in a hold, and the worklist still counts as covering all.

**Fix:** None was tried yet. A neighbor that has no route for a prefix loses nothing by a hold, but End-of-RIB must not wait for ever under churn.

**Test:** `tests/system/catalogs/test_end_of_rib_during_repairs.py`, expected to fail.
