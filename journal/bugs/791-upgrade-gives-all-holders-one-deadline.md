# An upgrade gave all holders of a prefix one deadline

**Found by.** A model reading [the fix that made cohorts](new-one-deadline-for-all-holders.md). It was then reproduced in the simulator, but not on real daemons.

**How it showed.** Behind a stalled kernel, one customer held a lost route and another held a backup that worked. After an upgrade, both got a withdrawal at the lost route's deadline.

**Cause.** The state had only the row's deadline, which is the earliest.

**Fix.** The state has the cohorts too, in optional records that an older program drops. Those who count as owed a row only because the next program may choose another route become a cohort of their own.

**Test.** `MixedHolders` in `tests/sim/stories/deadlines_test.cpp`, with an upgrade. It failed before.

**Cost.** The state grows by a few records for each distinct mix of holders. It was not measured.
