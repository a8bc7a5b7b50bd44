# A pause of our own ended the wait for the first tables

**Found by:** a model testing the core.

**How it showed:** A router was paused for 2.5 s after a graceful restart, while a neighbor without that capability sent its table. On waking it sent End-of-RIB, and its helpers and its kernel dropped the 129 of 200 routes that it had not read. A pause of 31 s likewise ended the wait for a neighbor that had yet to connect. The warm-up used the same code.

**Cause:** `FirstTables` measured the neighbors' silence by the clock, which runs on while we can neither read nor accept a call.

**Fix:** A timer that blames a neighbor for a silence asks the socket first, as the hold timer always did. Bugs 762 and 763 are of the same kind.

No socket can speak for a neighbor that has yet to connect, or for a host that was frozen whole. So these waits also run on the time that `FirstTables` has watched, in which a gap between two looks counts for 500 ms at most.
That is a new threshold. No invariant would do, since nothing tells a process that it or its host was paused, and all that it sees is a late look. A threshold that is too low only lengthens a wait, and each pause can still use up 500 ms of one. The outer limits of 30, 60 and 100 s stay on the real clock, since the neighbors' timers do.

**Test:** `tests/system/restarts/test_pause_ends_the_deferral.py`.

**Cost:** A router whose turns take over 500 ms waits longer for absent neighbors, within the outer limits. It was not measured.
