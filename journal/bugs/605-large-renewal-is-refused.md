# Near a memory limit, a large file's lease could not be renewed

**Found by.** A model testing the operator's tools.

**How it showed.** `announce --file --lease` of the same lines again was refused for lack of memory, so its routes lapsed.

**Cause.** A renewal was staged like any file, with a node for each line and a route for each set of communities. The lease was a part of that route, so applying it made new routes too.

**Fix.** A line that repeats what is announced is marked with one bit, as [a withdrawal](602-large-withdrawal-is-refused.md) is. The lease is kept apart from the route.
A mark stands for the present announcement, so just before that changes or ends, the mark becomes an ordinary entry. That takes less memory than the announcement gives back.
This also replaced the reasoning about which prefix may have inherited a marked id.

**Tests.** `tests/system/stress/test_large_renewal_is_refused.py` failed before. `tests/system/operations/test_overlapping_files.py` guards the new logic, and passed before too.

**Cost.** Each announcement takes 16 bytes more. A changed line's communities are parsed twice, which was not timed.

**Not chosen.** Keeping the staging's room while a lease runs would not survive a lowered limit. It was not built.
