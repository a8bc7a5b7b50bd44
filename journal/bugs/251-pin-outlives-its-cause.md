# A pin outlived its cause

**Found by:** a model trying to break the second fix of [156](156-reflectors-never-settle.md). No release had it.

**How it showed:** Of 200 prefixes that had flapped at random, without MEDs, 2 kept the worse route 90 s later. After a real oscillation, a reflector kept it when the route with the lowest MED had gone.

**Cause:** A confirmed pin was tried again only when that router's offers changed. The pin itself kept the route that had caused the cycle from being offered there, so its withdrawal went unseen.

**Fix:** The pin is undone.

**Test:** `test_after_irregular_flaps` and `test_after_the_lowest_med_goes` in `tests/system/deadlines/test_best_route_returns.py`.

**Cost:** Most of 156 is open again. The fix that remains outlasts its cause too, but only after MEDs have competed; 156 has that.
