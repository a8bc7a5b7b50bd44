# After a reload, ADD-PATH neighbors that shared work got no new prefix

**Found by:** a model testing [the sharing of work](new-add-path-reflector-misses-the-deadline.md), which caused it.

**How it showed:** After a change of policy, all but one of three like neighbors got no new prefix until one of their routes changed.

**Cause:** Only a sender's own round opened its `SwapGate`. A rider's queues were emptied in the leader's round, so it never had one.

**Fix:** The leader opens the gates of its party when it opens its own.

**Test:** `test_rider_gets_no_new_prefix_after_a_reload.py`, which failed before.

**Cost:** None.
