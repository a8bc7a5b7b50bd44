# A neighbor that was back in time lost its routes if its End-of-RIB was late

**Found by:** a model that replayed a report from SONiC's tracker.

**How it showed:** A restarted BIRD with one absent neighbor of its own sends no table for 240 s. We removed its routes 120 s after its return, although the session was up.

**Cause:** The restart time was used a second time, for End-of-RIB. In RFC 4724 §4.2 it bounds only the wait for the new session.

**Fix:** With `graceful_restart = true`, End-of-RIB is awaited for 420 s, or for the restart time if that is longer. FRR defers for up to 360 s by default, so a wait of 360 s would end just as its table begins. Without the key, promise 2's deadline still ends the wait.

**A wrong guess:** At first the 420 s also became the deadline of routes that were still stale at a second loss. Two existing tests failed, which hold such routes to the restart time.
Now that deadline is as before, but it is enforced only while the neighbor is away. So a second loss does not bring the bug back, and flapping cannot keep a route for ever.

**Cost:** A neighbor that never sends End-of-RIB keeps its stale routes for seven minutes, and `wait settled` and `upgrade` wait for that.

**Test:** `tests/unit/router/restart_waits_test.cpp`, which fails without the fix. The finder's script with the real BIRD passes.
