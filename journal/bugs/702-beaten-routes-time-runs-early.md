# A slow reader's beaten route had its deadline from when it was beaten

**Found by:** a model reading [the cohorts](new-one-deadline-for-all-holders.md), and then shown on the real daemon.

**How it showed:** A slow customer still held routes that had been beaten 14 s before. Their source withdrew them, and a further route came behind a stalled kernel. The customer got a withdrawal at once, 12 s early.

**Cause:** A working route's time is renewed only while its row waits. This row was free to go, so the old time stood when the route died.

**Fix:** The death of a watched route starts its time, if its link works. The rows that slow readers are owed were already watched.

**Test:** `test_a_slow_readers_beaten_route_has_its_time_from_its_loss`, which failed before.

**Cost:** One more deadline is worked out for each such route.
