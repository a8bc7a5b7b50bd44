# A route server's client kept a dead second choice (1311)

**Fixed.**

**Found by:** a story that was written to check the fix of [bug 816](816-old-deadline-withdraws-a-clients-route.md).

**How it showed:** A route server with `[fib]` had a new route of its own, which waited for a stalled kernel. A client held a second choice meanwhile, whose source then withdrew it. The client kept it for as long as the kernel stalled, which breaks promise 2.

**Cause:** The row's deadline named the former best route, which still worked, so it never came. The clients' own deadlines are only watched while replacements are queued.

**Fix:** With a kernel, the clients that lose their route get that route's deadline, even if they were owed the row already. The other holders keep theirs.

**Test:** `AClientLosesASecondChoiceInTimeWhileAnOwnRouteWaits` in `tests/sim/stories/deadlines_test.cpp`.
