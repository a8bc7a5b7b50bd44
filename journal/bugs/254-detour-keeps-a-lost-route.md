# A detour kept a lost session's route at a colleague (254)

**Found by:** the simulator, `--route-server --first 9000004939`.

**How it showed:** After a long pause, a router lost a session. Another of its member's routers kept that session's route for 0.4 s, though its withdrawal was due at once.

**Cause:** No detour begins while a neighbor holds a route that is gone. But one that had been beaten earlier was marked as gone only by the sweep of the lost session,
and two UPDATEs changed the prefix before the sweep came to it.

**Fix:** A route also counts as gone when its source's session has ended.

**Test:** `sim_detour_before_the_sweep`, which is that seed, failed before the fix.

**Cost:** None.
