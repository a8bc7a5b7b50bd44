# A stay lasted over 3 s (1312)

**Fixed,** before any release had it.

**Found by:** the simulator, with `--overlaps --first 96000040046`, which passes without the fix of [bug 927](927-distant-reflectors-flap-in-step.md).

**How it showed:** A router stayed on a beaten route for more than the 3 s that the manual allows.

**Cause:** A stay for a reflector's copy can last 2.1 s. If a colleague's route with preference 0 became the best meanwhile, that colleague's turn of up to 1.4 s was added.

**Fix:** Such a stay counts as having given way already.

**Test:** `sim_seed_96000040046`. A change to the core can send that seed down another path.
