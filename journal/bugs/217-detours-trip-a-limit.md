# New routes overtook the withdrawals that a detour put off (mended for reloads)

**Found by:** two models, testing the core and checking a record against the promises.

**How it showed:** A reload, or a customer's community, gave a low preference to another half of the customer's prefixes. The provider held both halves for a moment, and closed the session for its limit.

**Cause:** A detour delays withdrawals by up to 0.9 s. New routes waited only for the walk of the table, and for withdrawals that were due. The testers met the detour for a lost preference, which was new; the older ones had the same gap.

**Fix:** That detour is [undone](218-detour-makes-a-loop.md). If a change of import policy begins any other, external neighbors' new routes wait for its end.

**Test:** `tests/system/operations/test_swap_of_preferences.py`.

**Cost:** After such a change, other networks get new routes up to 1 s later.

**Still open:** If the neighbor itself makes the swap, and the backup is at another router of ours, both halves are held for up to 0.9 s (the `community` case, expected to fail). Letting new routes wait for every detour
was not built: under churn one is always open, and the route that repairs a withdrawal is a new route too.
