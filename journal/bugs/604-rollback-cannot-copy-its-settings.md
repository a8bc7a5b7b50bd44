# A rollback was refused the memory that had been kept for it

**Found by.** Seed 62 of `tests/system/stress/test_memory_sweep.py`, in one run of five.

**How it showed.** A border with 2,000 customers was still within its margin after a leak. `rollback` said that there was not enough memory to read the configuration.

**Cause.** The earlier settings were copied by the job that reads files. Within the margin, such a job may hold only 512 KB, whatever has been kept for it.

**Fix.** The routing thread copies them, without asking.

**Test.** `test_rollback_within_the_margin` in `tests/system/stress/test_rollback_lacks_memory.py`, which failed before.

**Cost.** Routing waits for that copy, which was not timed.
