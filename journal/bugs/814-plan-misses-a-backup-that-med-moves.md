# `plan` missed a backup that the MED rule moves (open)

**Found by:** a model testing the operator's tools.

**How it showed:** `plan` said that nothing would change, yet `med = "always"` gave a neighbor with `send_backup` another backup.

**Cause:** `Forecast::has_same_second_choices` compares each offer and profile, but not the rule that ranks the offers.

**Attempt:** [The patch](../experiments/plan-follows-the-med-rule.patch) compares that rule too, and passed the test and its control once. It is not applied, since no other test was run with it and nobody has tried to break it.

**Test:** `tests/system/operations/test_plan_misses_a_backup_that_med_moves.py`, which is marked.
