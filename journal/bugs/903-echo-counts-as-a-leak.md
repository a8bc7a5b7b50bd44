# A customer that sent our table back was closed as a leak

**Found by:** a model testing the connectors, with FRR. It is in c543695c too.

**How it showed:** FRR without an export filter sends our routes back, with our AS in their paths. With default settings its session ended for over 4,000 origins, and again after each return.

**Cause:** The count of origins took every route that could go to a provider were it accepted. No rule can accept a path with our own AS.

**Fix:** A path with the AS that this neighbor knows us by gets a narrower reach, so neither the limit nor `plan` counts it. That AS cannot change without a new session.

**A first fix** left out every path with any AS of ours. A model testing it had a reload give up one of `other_asns`, and 12,000 uncounted origins reached a provider for half a second. A second test now covers that.

**Not changed:** An explicit `max_prefixes` still counts them, where BIRD's `receive limit` does not, so the finder's case with a limit of 100 still closes the session.
Kestrel stores such paths, for `explain` and for a reload that changes the AS, and that limit is the only bound on a neighbor's share of memory. The manual says that it counts before policy; the migration guide now names this difference.
No change was tried.
A customer with two sessions, only one of them under `local_as`, can also still be closed for sending on one what it heard on the other. Sparing those paths is the first fix, which leaked.
`test_our_own_table_sent_back_trips_no_limit` has both cases, and is marked.

**Test:** `test_our_own_table_sent_back_is_no_leak_and_hides_none`, which failed before the fix.

**Cost:** None expected; it was not measured.
