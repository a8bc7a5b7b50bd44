# A crowded router held a cut link's backups until it was too late

**Found by:** a model that traced a partition of 1,000 daemons with many origins on 8 cores.

**How it showed:** Neighbors kept a cut link's routes for up to 15.4 s, which breaks promise 2.

**Cause:** Starved sources answer slowly, so holds lasted until 1.5 s before the deadline. Sending and reading the backups then took up to 6 s.
A sweep also covered only 32,768 rows in a turn. With 90,000 twins that was three turns, which a small router got several seconds apart.

**Fix:** Once a link of our own has failed, its backups wait for at most 4 s. That is a timer, since no router can know how long its neighbors will take to read.
A turn now sweeps up to 262,144 rows, within the same limit on its work, unless a neighbor is sent further paths. [The attempts](../crowded-deadlines.md) have each change's figures.

**Test:** `CrowdedWaits.TheBackupForALinkOfOursIsHeldForFourSecondsAtMost`. Only the meshes of `test_thousand_daemons.py` show the sweep's part.

**Cost:** After those 4 s a backup goes out unconfirmed, and may be dead. A lone change can wait for a longer step of a sweep.
