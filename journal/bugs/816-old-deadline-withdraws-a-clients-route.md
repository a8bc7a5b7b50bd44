# An old deadline withdrew a route server's route (816)

**Partly fixed.** Seed 99000019000 still shows the same symptom, and was not traced. It was one of 80 fresh seeds of that kind after the fix.

**Found by:** the simulator, with `--reloads --route-server` and seeds 8100015000 and 95000011001. The first fails alike at 0b9a948f.

**How it showed:** A route server with `[fib]` began to originate a prefix, just as a client's route for it changed. Another client got a withdrawal of last resort at once, while the new route waited for the kernel.

**Cause:** `Outbox::outdate_clients` made clients owed a row without `Waits::start_deadline`, which every other such change calls. When the installed route then changed too, the row had stale holders, so it kept a deadline that had long passed.

**Fix:** With a kernel, it starts a deadline, and the clients whose route has died get that route's. A server without `[fib]` does no more work than before. The cost with one was not measured.

**Two wrong fixes:** Naming only the installed route left a client with a replaced route for as long as the kernel stalled, because the successor was installed already.
Starting a deadline only for the clients whose route had died left both seeds failing.

**Test:** `AClientsReplacedRouteHasItsFullTimeThoughAnOwnRouteFollowsAtOnce` in `tests/sim/stories/deadlines_test.cpp`.
