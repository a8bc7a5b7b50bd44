# Some reloads of thousands of neighbors still killed a daemon near its memory limit

**Found by.** A model trying to break the fix of [bug 794](794-many-new-neighbors-kill-the-daemon.md). The daemon died before that fix too.

**How it shows.** The daemon dies of `std::bad_alloc` if 8,000 neighbors get another AS, or are added at one address. Adding them beside `[fib]` killed it in three runs of five.

**Cause.** The estimate takes a neighbor for known if its address is. By reading, it also leaves out the copy of all settings that the kernel's table makes.

**Fix.** The estimate matches neighbors as the reload itself does, and counts that copy. A first version asked the roster, which copies all settings, and so might have refused the reload that mends a shortage.

**Test.** `tests/system/stress/test_reload_of_neighbors_still_kills_the_daemon.py`. Its three cases failed before.

**Cost.** A reload matches its neighbors once more, which is quadratic in those that change. It was not timed.
