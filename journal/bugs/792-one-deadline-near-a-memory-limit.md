# Near a memory limit, all holders of a prefix have one deadline (open)

**Found by.** A model reading [the fix that made cohorts](new-one-deadline-for-all-holders.md). It was then reproduced on a real daemon.

**How it shows.** The kernel stalls for over 10 s while one customer holds a lost route and another holds a backup that works. Both get a withdrawal at the lost route's deadline.

**Cause.** Cohorts come out of the memory for scratch, of which there is none within the margin of a limit.

**Test.** `tests/system/deadlines/test_one_deadline_near_a_memory_limit.py`, which is marked.
