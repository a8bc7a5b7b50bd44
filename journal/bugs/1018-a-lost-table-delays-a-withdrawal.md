# A lost table delays an unrelated withdrawal

**Found by:** timing single withdrawals while a provider with 900,000 prefixes hung up.

**How it showed:** The slowest took 0.14 to 0.5 s, where 20 ms is the aim.

**Cause:** The loss was swept in turns of 256,000 rows, and all rows whose holds had ended were scheduled in one turn.

**Fix:** Both go [in slices](../short-turns-in-a-loss.md), and lone changes leave between those. [Later](../writer-threads.md#an-unrelated-change-during-a-loss) they got a turn of their own, and long worklists were sorted in steps.

**Test:** `ALoss.LetsALoneChangePassWithinAFewMilliseconds`, `ALoss.TakesTurnsWithLoneChangesThatNeverCease` and `ALoss.HasNoLongTurnForItsWorklist`.

**What remains:** On an overloaded machine the slowest took 14 to 29 ms in five runs of six, with or without stalled customers, and 197 ms in the sixth, in which the daemon waited 124 ms for a core.
