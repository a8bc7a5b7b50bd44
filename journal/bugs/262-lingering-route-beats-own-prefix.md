# A lingering route outranked an own prefix with NO_EXPORT or BLACKHOLE

**Found by.** A model reading the fix of bug 158.

**How it showed.** While a customer was being drained, `announce` of its prefix with either community had no effect until the drain's last step.

**Cause.** A lingering route yielded only to one that may go to everyone. That is meant for routes that win only because of the drain.

**Fix.** It also yields to a prefix that any router of our AS originates, but not to a made-up default.

**Test.** `test_an_own_prefix_takes_over_at_once`, in `tests/system/operations/test_drain_steps.py`, failed before.

**Cost.** Three comparisons, during a drain.
