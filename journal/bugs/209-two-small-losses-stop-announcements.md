# On a shared processor, the loss of two small neighbors stopped announcements for 6 s

**Found by:** a model testing the sixth part of the fix of [bug 1](001-deadlines-of-starved-hubs.md), which caused it.

**How it showed:** A daemon beside eight busy loops lost two peers with one prefix each. Unrelated routes took 5.8 s to reach a customer, and an internal neighbor had no route for 6 s although the backup was installed.

**Cause:** Any two networks that were blamed together counted as a partition.

**Fix:** It is a storm only once 4,096 routes have been lost too.

**Test:** `NorAfterCutsThatTakeFewRoutes` in `crowded_host_test.cpp`.

**Cost:** None was measured. A crowded router that does lose two networks and that many routes still waits, even if it is the only daemon on its host.
