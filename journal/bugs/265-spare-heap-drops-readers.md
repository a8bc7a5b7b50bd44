# A prompt `watch` was dropped with two thirds of the memory free

**Found by.** A model trying to break the fix of bug 290.

**How it showed.** After a neighbor had been closed for memory, a change of 300,000 routes ended a `watch` that kept up.

**Cause.** The freed heap lay below live blocks, and readers did not count it as free.

**Fix.** They count it, unless less than five eighths of the margin is left without it.

**Test.** `tests/system/stress/test_spare_heap_drops_readers.py`. It failed before.

**Cost.** One count of the spare heap for each 2,048 pages of backlog, near the limit.
