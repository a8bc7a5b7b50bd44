# Among Kestrels alone, a backup still cut a customer's drain short

**Found by:** a model testing the core.

**How it showed:** Two borders had backups, and iBGP used ADD-PATH or `route_groups = false`. The provider lost the customer's route after 0.12 s of `drain --wait 8`.

**Cause:** The fix of [589](589-spare-route-cuts-a-drain-short.md) knew a Kestrel by the session's use of catalogs, which ADD-PATH rules out. It also took every reflected route for the sign of a move, though a reflector passes spares on with ADD-PATH.

**Fix:** A Kestrel is known by either of our own capabilities in its OPEN, whether or not the session uses it. A Kestrel reflector sends a lingering route only while it uses it, never as a spare.
So as long as it offers that route, or a copy that has yet to hear of the drain, its other paths show no move. When it moves, it withdraws that route.

**Test:** `tests/system/add_path/test_add_path_cuts_a_drain_short.py`, which also shows that a real move still ends the wait.

**Cost:** None is known. It was not measured.

**Still open:** A Kestrel with both `route_groups = false` and `med = "standard"` sends neither capability, so it counts as another make, and its backup still ends the wait after 0.12 s. That case is marked.
A third capability would tell, but was not tried.
