# A silent customer loses its routes for a moment if its two providers peer in two ways

**Found by:** a model trying to break the fixes of repair.

**How it showed:** The providers were clients of two route servers, or of one and direct peers too. A third member's customer lost the routes, and then got them back.

**Cause:** The provider that should keep its route loses the backup by one way, and falls on its stale copy from the other. `Holds::follow_loss()` carries a detour on only for a return to the doubted route, so both providers withdraw.

**Not fixed, and not tried.** The detour could go on while the next route leads through the doubted AS. That keeps old routes in use for longer while packets follow stale ones, and the last such widening [made a loop](218-detour-makes-a-loop.md).

**Test:** `tests/system/deadlines/test_doubt_across_two_ways.py`, expected to fail.
