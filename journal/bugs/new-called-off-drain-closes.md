# A drain that was called off closed the session of the next

**Found by.** A lead from reading the code.

**How it showed.** After `drain`, `enable` and `drain --keep`, the first command disabled the neighbor.

**Cause.** It asked only whether the neighbor was draining when it woke.

**Fix.** Drains are numbered, and a command follows only its own.

**Test.** `tests/system/operations/test_drain_steps.py`.

**Cost.** None measured.
