# The generator gave a router two sessions

**Found by.** A lead from reading the code.

**How it showed.** `generate --routers 10 --prefixes 100 --shape chain --members 2 --seed 845`.

**Cause.** Partners were only drawn at random, 600 times at most.

**Fix.** A router that still has too few tries each of the others in turn. Other scenarios are unchanged.

**Test.** `tests/lab/test_lab.py`.

**Cost.** None measured.
