# End-of-RIB overtakes routes that are held

**Found by:** a model testing the fix of [206](206-end-of-rib-after-a-split.md).

**How it showed:** While a peer's routes flapped, a new neighbor got End-of-RIB without 37 of 5,000 prefixes that had had a route throughout. They came after it.

**Cause:** `Outbox::gather` passes over rows that a hold or the kernel keeps back, and the worklist still counted as covering all.

**Fix:** When a first transfer ends, the prefixes that the neighbor still lacks are noted once (`late_routes.hpp`). End-of-RIB follows the last of those, so churn cannot put it off.
A router that is warming up has sent nothing, and still says so at once.

**Test:** `tests/system/catalogs/test_end_of_rib_during_repairs.py`.

**Cost:** One pass over the dirty rows for each new session. End-of-RIB can be one hold later.
