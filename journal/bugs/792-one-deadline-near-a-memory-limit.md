# Near a memory limit, all holders of a prefix have one deadline (open)

**Found by.** A model reading [the fix that made cohorts](new-one-deadline-for-all-holders.md). It was then reproduced on a real daemon.

**How it shows.** The kernel stalls for over 10 s while one customer holds a lost route and another holds a backup that works. Both get a withdrawal at the lost route's deadline.

**Cause.** Cohorts come out of the memory for scratch, of which there is none within the margin of a limit.

**Attempt.** Cohorts were allowed until the budget is exhausted, and the test then passed in its one run. That was not kept. At 128 bytes a row, a full table could take 115 MB of the margin, which is kept for ending sessions.
That size is by arithmetic, and was not measured. Reserving so much on every router with `[fib]` was not tried, and neither was sharing one list of cohorts among rows.

**Test.** `tests/system/deadlines/test_one_deadline_near_a_memory_limit.py`, which is marked.
