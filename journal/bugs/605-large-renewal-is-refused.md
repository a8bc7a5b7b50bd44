# Near a memory limit, a large file's lease cannot be renewed (open)

**Found by.** A model testing the operator's tools.

**How it shows.** `announce --file --lease` of the same lines again is refused for lack of memory, so its routes lapse.

**Cause.** A renewal is staged like any file, with a node for each line and a route for each set of communities.

**Why it is open.** [A bit for each prefix](602-large-withdrawal-is-refused.md) would not do. If the old lease ended while the file was being read, the communities would be gone. Keeping the staging's room for as long as a lease runs would, and has not been tried.

**Test.** `tests/system/stress/test_large_renewal_is_refused.py`, which is marked.
