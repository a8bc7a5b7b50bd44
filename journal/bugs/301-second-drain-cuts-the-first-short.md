# A second drain disabled the neighbor during the first one's early steps

**Found by:** a model reading the operator's commands.

**How it showed:** A second `drain` of a customer closed its session after one wait, while its routes were still in use.

**Cause:** It took a neighbor that is draining for one whose drain had reached the last step.

**Fix:** It waits until the first has taken that step, or is interrupted.

**Test:** `test_a_second_drain_does_not_cut_the_first_ones_steps_short` in `tests/system/operations/test_drain_steps.py`.

**Cost:** A second `drain` cannot hurry the first. `disable` can.
