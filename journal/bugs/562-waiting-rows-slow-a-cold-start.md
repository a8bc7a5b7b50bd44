# Looking at waiting rows took a fifth of a crowded cold start

**Found by:** a model that profiled 1,000 daemons with [many origins](150-many-origins.md) on 8 cores.

**How it showed:** The cold start took 79 s, which breaks promise 3.

**Cause:** In a cold start, most rows wait for a neighbor's reply to a catalog's name. Twice a second, each router renewed the deadline of every waiting row,
and for a twin that meant spelling out two routes to compare them. Together that was over 105 of 605 processor seconds.

**Fix:** Without a kernel's table, a row is looked at only if its deadline is within 3 s, or the link of the route that neighbors hold has failed. Routes with different paths are no longer spelled out.
The first run took 55 s and 417 processor seconds, of which about 30 were saved by memory that had been touched before. The two changes were not measured apart.

**Test:** `WaitingRows.AreNotEachLookedAtUntilANameIsAnswered`.

**Cost:** If a beaten route is withdrawn while its replacement waits, that wait may end after 2 s in place of 12. No deadline comes later than before.
