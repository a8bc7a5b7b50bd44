# After an upgrade, the kernel's and the log's threads ran as SCHED_BATCH

**Found by:** a model.

**How it showed:** In their scheduling policy. Such a thread does not preempt a busy one when it wakes, and the kernel's thread performs failovers. The cost in time was not measured.

**Cause:** The routing thread asks for SCHED_BATCH once the other threads are running. An exec keeps that policy, so the new program's threads inherited it.

**Fix:** The new program returns to the usual policy and time slice before it starts any thread. Doing so in the old program would not have mended an upgrade from e0211dd8. A real-time policy is left alone.

**Test:** `tests/system/restarts/test_upgrade_slows_the_kernel_thread.py`, which fails without the fix.
