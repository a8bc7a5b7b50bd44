# `plan` missed a neighbor that the file enables

**Found by.** A model testing the operator's tools.

**How it showed.** It said that nothing would change, and the reload sent the table.

**Cause.** Only a neighbor that did not exist yet was counted as new.

**Fix.** One that the reload would enable, by `enabled` or by a new limit, is `added`, with its counts.

**Test.** `tests/system/operations/test_plan_misses_an_enabled_neighbor.py`.

**Cost.** None measured.

**The same kind:** Ranges were compared by their prefixes alone, so one that the file enabled, disabled or gave to another AS was not
shown. A model trying to break the fix found the first. All three are now; `test_plan_misses_an_enabled_range.py`.
