# A silent customer's routes flapped between providers that peer on other routers

**Found by:** a model checking a record of the core against the promises.

**How it showed:** Two providers had the customer on their edge routers, and peered on their cores. When it fell silent, an upstream lost its routes again and again.

**Cause:** Each edge sent preference 0, and each core moved to the other's route. A route that became worse took a detour only if the backup was internal, so both withdrew from everyone, and then returned in step.

**Fix and cost:** Those of [246](246-two-backups-never-settle.md). When only one link has lost preference, the other peers and providers hear of it 0.1 to 0.9 s later.

**Test:** `tests/system/deadlines/test_doubt_across_two_members.py`, and the story `Lockstep`.

**Left:** With 100,000 routes the upstream still lost most of them in 2 of 4 runs, so that test is marked xfail. The cause is not known; 246 also has withdrawals left with catalogs.
The two runs that passed had the lower AS wait one timer before it announced again, but the old code passes about half the time too.
