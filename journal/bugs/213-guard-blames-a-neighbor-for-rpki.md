# The memory guard closed a quiet neighbor while an RPKI table was built

**Found by:** `test_expired_records_stay_in_force.py`, which failed on a busy machine.

**How it showed:** With 900,000 routes under a limit of 128 MiB, a cache's records expired, and 4 ms later the only neighbor was closed for lack of memory. It had sent nothing for 7 s.

**Cause:** Work that can be refused may take half the margin, which rings the guard's alarm if the routing thread looks meanwhile. The neighbor's account still had the charge for its table, which outweighed the work's growth.

**Fix:** When such work has taken 512 KiB, all accounts start again from zero.

**Test:** That test. Run beside other work, it failed 8 times of 8 without the fix and passed 8 of 8 with it.

**Cost:** A greedy neighbor that grows during such work may be closed one alarm later.
