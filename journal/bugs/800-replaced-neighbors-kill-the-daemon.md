# Some reloads of thousands of neighbors still killed a daemon near its memory limit

**Found by.** A model trying to break the fix of [bug 794](794-many-new-neighbors-kill-the-daemon.md). The daemon died before that fix too.

**How it shows.** The daemon dies of `std::bad_alloc` if 8,000 neighbors get another AS, or are added at one address. Adding them beside `[fib]` killed it in three runs of five.

**Cause.** The estimate takes a neighbor for known if its address is. By reading, it also leaves out the copy of all settings that the kernel's table makes.

**Fix.** The estimate calls `predecessors_among`, as the reload does, and counts the kernel's copy too. That function now compares only neighbors that share a key: their name, or their address or link.
Its results are the same as before. Beside a range, a neighbor that only its name identifies counts as new, since the range may keep the old session.

**Attempts that failed.**

- Asking the roster copies all settings, and so might refuse the reload that mends a shortage.
- Calling the reload's matching while it was still quadratic held up a withdrawal for 21 s, in place of 7, when 16,000 neighbors changed. `test_reload_of_many_neighbors_misses_the_deadline.py` keeps that case.
- A key of the estimate's own (address, port and AS) brought the crash back for 8,000 unnumbered neighbors that get another AS, and for link-local ones that get another interface. A model testing that change found it.

**Tests.** `test_reload_of_neighbors_still_kills_the_daemon.py` and `test_reload_of_link_local_neighbors_kills_the_daemon.py` in `tests/system/stress`. Their five triggers failed before.
`tests/unit/router/succession_test.cpp` compares the keyed matching with one that tries every pair.
The daemon also survived 14 reloads, each run once, in which 8,000 named neighbors kept their objects through a new AS, address, port or link, with and without `[fib]`.

**Cost.** The index takes 32 bytes for each neighbor while it is in use. Neighbors that share one address and change their names and ports are still compared pair by pair.
