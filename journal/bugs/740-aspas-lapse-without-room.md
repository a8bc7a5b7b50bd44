# Short of memory, one expired record took all ASPAs out of force

**Found by.** The model that [mended expiry for ROAs](new-expired-records-stay-in-force.md), which left this.

**How it showed.** With 300,000 ASPAs and no room, one expired, and a route that another one refuted was accepted.

**Cause.** Only a new table could leave an ASPA out. If that did not fit, the empty table stood in.

**Fix.** The entries are sorted and shared, and a table has a bit for each, as with ROAs. The table of the rest is made from those bits alone. A file's ASPAs are read from its dated records, so no copy without the expired ones is needed.

**Tests.** `test_the_other_aspas_outlast_an_expiry` in `tests/system/stress/test_expired_records_stay_in_force.py` failed before. `tests/unit/policy/aspa_test.cpp` checks the bits.

**Cost.** A hop takes one hash lookup and a search among that customer's providers, where it took two lookups. It was not timed.
