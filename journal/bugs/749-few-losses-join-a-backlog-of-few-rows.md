# A few dead routes still wait behind a backlog of few paths (open)

**Found by.** A model trying to break the fix of bug 700. It is no regression.

**How it shows.** A source withdraws 100,000 routes that share 20 AS paths, and 3 s later 400 others. A reader of 16 kB/s still holds those 400 at their deadline, although it needs under 2 s for them.

**Probable cause.** A batch's size is counted in rows, so the two look alike and are joined.

**Still open.** No fix was tried. Counting prefixes is the first thing to try.

**Test.** `tests/system/deadlines/test_few_losses_join_a_backlog_of_few_rows.py`, which is marked.
