# A refused reload got a neighbor with churn closed

**Found by.** A model testing the daemon under stress.

**How it showed.** While a file that did not fit was being read, a provider that announced and withdrew the same 60,000 routes got 6/8.

**Cause.** Such work may take half the margin, but the guard's line was the whole margin. Any neighbor whose routes had just come back was charged for
the work's growth.

**Fix.** Large work of that kind now stops with three quarters of the margin left, also when it lives on spare heap. While it runs, the guard's line is at
three eighths, and there the routing waits up to 0.5 s for the work to give up before it blames anyone. Charges are forgotten at its end, as at its start.

**Failed attempts.** Lowering the line alone. The churn came on top of the work's half, and a second reading used up all the heap that the first had freed.
With those mended, the churn itself still took 5 MB at times, and the test failed in 3 runs of 4; hence the wait.

**Test.** `test_many_small_files_close_no_churning_neighbor` in `tests/system/stress/test_plan_closes_a_churning_neighbor.py` failed before. The cases
with one large file are a race, and passed in the one run without the fix.

**Cost.** Files and RPKI records have 3% of the limit less. A greedy neighbor is closed later while a file is being read.
