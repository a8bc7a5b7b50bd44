# `plan` missed a closed session and a refused reload

**Found by.** A model testing the operator's tools.

**How it showed.** A peer with 5,000 origins that became a customer was `reset`, and was then closed. A
`read_only_control` that could not be made passed the plan.

**Cause.** Origins were counted by the present verdicts, which leave out a peer's routes. The socket was tried only by
the reload.

**Fix.** The forecast counts origins under the new policy, in a first pass. The check that plan and reload share looks
at the socket's path. What cannot be tried without a change is reported as not known.

**Test.** `tests/system/operations/test_plan_misses_failures.py`.

**Cost.** A second walk of the table, if a customer without a list has more prefixes than its limit on origins.

**Fresh seeds.** `test_a_plan_comes_true` and `test_the_fates_come_true` plan random edits, apply them and compare. Both passed seeds 9100 to 9123 at cc5d12d.
