# Withdrawals waited for a detour that was none

**Found by:** the simulator, once its monitor allowed a late withdrawal only where docs/output.md does. 45 of 374 seeds failed.

**How it showed:** An internal neighbor kept a route for 0.4 to 1.7 s after a route with a lower MED had beaten it.

**Cause:** To tell a route that has become worse from one that a better one beats, the holds compare the old route with the new. That comparison left out MED.

**Fix:** `is_better` counts MED.

**Test:** The simulator's seeds 21, 25 and 27, among others.

**Cost:** None.
