# Another program's changing nexthops broke upgrades, restarts and stops

**Found by:** a model testing the operator's tools. c543695c's stop has it too.

**How it showed:** Another program had 10,000 nexthop objects, and changed one up to 1,000 times a second. An upgrade emptied the kernel or killed the daemon, a graceful start failed, and a stop left all routes behind.

**Cause:** Linux flags a listing of nexthops as interrupted if any of them changes meanwhile. We took that for a listing with gaps, and gave up after 20.

**Fix:** The flag is ignored for nexthops. Since 5.13, which `[fib]` needs anyway, Linux resumes that listing by id (its commit 9e46fb656fdb), so it misses no object that stays.
Ours stay while they are adopted or swept, and the watcher subscribes to changes before it lists.

Ignoring the flag only for our own leftovers was not enough. The watcher's listing repeats without a limit, so the test of upgrades then took 42 s, until the changes ceased. It now takes 3 s.

**Test:** `tests/system/restarts/test_others_next_hops_break_upgrade_and_stop.py`. Both cases failed without the fix.

**Cost:** None is known.
