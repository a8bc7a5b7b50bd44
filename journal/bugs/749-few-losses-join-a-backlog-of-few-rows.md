# A few dead routes waited behind a backlog of few paths

**Found by.** A model trying to break the fix of [bug 700](700-few-dead-routes-wait-behind-many.md). It was no regression.

**How it showed.** A source withdrew 100,000 routes that share 20 AS paths, and 3 s later 400 others. A reader of 16 kB/s still held those 400 at their deadline, although it needed under 2 s for them.

**Cause.** A batch's size was counted in rows. The backlog had about 1,600 and the others 400, so the two looked alike and were joined.

**Fix.** A batch also has an estimate of its bytes, and two batches are joined only if they are comparable by both measures.

**An attempt that failed.** Bytes alone mended this case, and broke its mirror image. Behind 5,000 routes with a path each, 10,000 that shared two paths were joined to them, and all 10,000 were late. Counting rows had kept those apart.

**Test.** `tests/system/deadlines/test_few_losses_join_a_backlog_of_few_rows.py` has both cases. The first failed before, and the second with bytes alone.

**Cost.** A slow reader can have a few more batches, and so more messages. It was not measured.

**What remains.** Routes that are over an eighth of the backlog by both measures still join it, and go as fast as the neighbor reads.
