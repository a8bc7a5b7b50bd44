# `plan` missed a backup that the MED rule moves

**Found by:** a model testing the operator's tools.

**How it showed:** `plan` said that nothing would change, yet `med = "always"` gave a neighbor with `send_backup` another backup.

**Cause:** `Forecast::has_same_second_choices` compares each offer and profile, but not the rule that ranks the offers.

**Fix:** It compares that rule too.

**Test:** `tests/system/operations/test_plan_misses_a_backup_that_med_moves.py`, which failed before.

**Cost:** A plan that changes `med` looks at the second choices of every prefix. That was not timed.
