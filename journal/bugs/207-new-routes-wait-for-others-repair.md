# An idle neighbor's new routes waited for other neighbors' repair

**Found by:** a model testing catalogs.

**How it showed:** A provider was lost, and 20 customers had export lists. A peer that was owed nothing else waited 5 to 6.5 s for 20 new prefixes.

**Cause:** What a customer's filter refuses is looked at again as a new route. The peer was put on the same worklist, and had to wait
until that was gathered, sorted and followed to its rows.

**Fix:** Once a worklist is long, a neighbor leaves it that is owed something in less than an eighth as many pages as another. It starts a
short one, and worklists take turns.

**Test:** `SharedWorklists` in `tests/unit/router/worklist_sharing_test.cpp`.

**Cost:** Such a neighbor shares no encodings with the others for that lap.
