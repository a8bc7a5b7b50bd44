# A second restart made the helper drop all routes

**Found by:** a model testing the core.

**How it showed:** A router that had restarted gracefully was still waiting for an absent neighbor. It was restarted again, or its connection was reset, and its helper had no route for 25 to 30 s.

**Cause:** The helper deleted what was still stale at each loss of a session, as RFC 4724 §4.2 says. RFC 8538 §4.1 keeps that rule only for a session without the N bit.

**Fix:** With the N bit, such routes stay until the deadline that they already had. `StaleRoutes` has a second bit for these *older* routes, so a route that the short session did announce gets its full time.
One deadline for all was dropped on paper: the later one breaks promise 2 and lets a flapping neighbor keep a dead route for good, and the earlier one could end the help for fresh routes at once.
After a third loss, all older routes shared the earliest deadline, which became [bug 747](747-third-loss-cuts-a-deadline-short.md).

Stale routes do not count towards `max_prefixes`, so each short session could have added a limit's worth. The older routes therefore go at once if all routes together exceed a limit.

**Test:** `tests/system/restarts/test_second_restart_drops_stale_routes.py`, and the three tests of `test_helping.py` that call `restart_twice`. The last of those guards the limit, and passed before the fix too.

**Cost:** One more bit for each row of a neighbor that restarts twice. It was not measured.
