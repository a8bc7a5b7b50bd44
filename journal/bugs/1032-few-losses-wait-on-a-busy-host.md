# On a busy host, a few dead routes waited behind a backlog (1032)

**Found by:** a run of CI on 2df59e4f, in the sanitized `control` case of `test_few_losses_join_a_backlog_of_few_rows.py`. It was no regression: with 120 sanitized copies on 32 cores, e0211dd8 failed 9 of 60.

**How it showed:** A source withdraws 100,000 routes, and 3 s later 400 others. A reader of 16 kB/s was usually rid of the 400 after 11 s, but sometimes still held 100 at the deadline of 14 s.

**Cause:** The order of the reader's messages gave it away: 600 of the backlog, 136 of the few, a whole round of the backlog, and the other 264. A slow daemon reads the large withdrawal in several turns.
Its last piece, of 600 rows, then was a [batch](749-few-losses-join-a-backlog-of-few-rows.md) of its own. The 400 were joined to that, and together they no longer fitted one round.

**Fix:** A source's newest batch, if one round can carry it, is not joined until the next batch ends. That makes at most one more batch for each source.

**Test:** `ASlowRepair.SendsAFewLostRoutesInTheNextRoundThoughABacklogEndedInASmallPiece` failed before. With 14 sanitized copies of the system test on three cores, the 400 were split in 3 of 42 runs before, and in none of 84 after.

**Options not built:** Smaller rounds for slow readers would shorten the wait for a turn, but the joined batch would still get only half of the bytes. Never joining two batches that each fit a round leaves their number unbounded.

**What remains:** If the daemon stands still from before the first withdrawal until after the second, it reads both in one turn. They are then one batch, which goes as fast as the neighbor reads.
