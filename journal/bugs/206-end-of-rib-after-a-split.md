# End-of-RIB came before the table when another neighbor's filter split its rows

**Found by:** a model testing catalogs.

**How it showed:** A slow customer got End-of-RIB after 25,940 of 100,000 routes, when a second one with an export list connected.

**Cause:** A worklist names a row by one prefix, so it misses what is split off later. Under churn there may never be a moment with nothing to
send, so End-of-RIB followed one complete worklist.

**Fix:** It follows a worklist that finds nothing, or else the third. That one names every prefix, and looks up where each is routed when its turn comes.

**Test:** `SharedRows` in `tests/unit/router/worklist_sharing_test.cpp`.

**Cost:** While new routes keep coming, End-of-RIB is two worklists later.

**Failed attempts:** Three ordinary worklists. By reading, each can be split in turn.
