# Some reloads of thousands of neighbors still kill a daemon near its memory limit (open)

**Found by.** A model trying to break the fix of [bug 794](794-many-new-neighbors-kill-the-daemon.md). The daemon died before that fix too.

**How it shows.** The daemon dies of `std::bad_alloc` if 8,000 neighbors get another AS, or are added at one address. Adding them beside `[fib]` killed it in three runs of five.

**Cause.** The estimate takes a neighbor for known if its address is. By reading, it also leaves out the copy of all settings that the kernel's table makes.

**Attempt.** [The patch](../experiments/counting-replaced-neighbors.patch) asks the roster which neighbors would stay, and counts that copy. All three cases then passed, in one run each.
It came too late to be tried further. Its count copies all settings first, so it may refuse the reload that mends a shortage, which the present count cannot.

**Test.** `tests/system/stress/test_reload_of_neighbors_still_kills_the_daemon.py`, which is marked, has the case of one address.
