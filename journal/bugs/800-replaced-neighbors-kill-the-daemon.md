# Some reloads of thousands of neighbors still killed a daemon near its memory limit

**Found by.** A model trying to break the fix of [bug 794](794-many-new-neighbors-kill-the-daemon.md). The daemon died before that fix too.

**How it shows.** The daemon dies of `std::bad_alloc` if 8,000 neighbors get another AS, or are added at one address. Adding them beside `[fib]` killed it in three runs of five.

**Cause.** The estimate takes a neighbor for known if its address is. By reading, it also leaves out the copy of all settings that the kernel's table makes.

**Fix.** A neighbor counts as known only if one with its address, port and AS is running, and each of those counts once. The kernel's copy is counted too.

**Attempts that failed.** Asking the roster copies all settings, and so might refuse the reload that mends a shortage. Matching neighbors as the reload does is quadratic:
a model testing it found that changing 16,000 neighbors then held up a withdrawal for 21 s, in place of 7. `test_reload_of_many_neighbors_misses_the_deadline.py` keeps that case.

**Test.** `tests/system/stress/test_reload_of_neighbors_still_kills_the_daemon.py`. Its three cases failed before.

**Cost.** A neighbor whose port or address changes counts as new, although the reload may keep it. Nothing was timed.
