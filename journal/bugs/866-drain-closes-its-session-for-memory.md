# Near a memory limit, a drain closes its session before traffic has moved (open)

**Found by:** a model testing the operator's tools. c543695c has it too.

**How it shows:** A provider has 900,000 prefixes, each with its own path. With 4 MiB left outside the margin, `drain --keep` ends its session with Cease 6/8. With 10 MiB or more it works.

**Cause:** A drain stores a tagged copy of each route's attributes, and the budget counts that as the neighbor's growth.

**What was tried:** [A patch](../experiments/refusing-a-drain-that-does-not-fit.patch) estimated that growth as a reload does, so as to refuse the command. The estimate passed the drain at 4 MiB, and the session ended as before.
A stricter threshold would be a guess, and would refuse drains that work today. The cure is to add the tag on output and store nothing, which was not built.

**Test:** `tests/system/stress/test_drain_closes_its_session_for_memory.py`. It is marked as a race, since it failed in 12 runs of 20 on a busy machine.
