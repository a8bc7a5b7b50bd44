# Closing a session at the limit needed a new array

**Found by.** `test_routes_arrive_before_the_daemon_has_read_the_new_limit`, in CI. It failed 20 runs of 20.

**How it showed.** The daemon closed the neighbor that had passed a lowered limit, and then ended with `std::bad_alloc`.

**Cause.** Commit 0371dcf1 notes for each row whose dead route a neighbor still holds. That array was mapped only when a session first ended.

**Fix.** Its room is reserved as the rows grow, where a refusal falls on their source. So is that of the deadlines which [563](563-failovers-held-too-long.md) writes at a failover, though no test has shown that case.

**Cost.** Six bytes for each row count against a limit.
