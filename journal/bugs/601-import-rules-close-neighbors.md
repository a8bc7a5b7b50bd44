# New import rules closed every provider

**Found by.** A model that built [the budget](../one-budget.md), and left this.

**How it showed.** Six providers' tables ended 1 MiB before the margin. A reload that set a MED on import was confirmed, and most of the six were then closed with 6/8.

**Cause.** A changed route keeps a copy as received, and rules that test prefixes split offers and rows. That growth was charged to the neighbors, though the operator had asked for it.

**Fix.** Near a limit, a reload or plan first runs about 1,000 offers and 64 pages through the new rules, with the daemon's own assessor and a store of its own.
It is refused if the growth would take over a quarter of the margin. What the rules free is kept for a rollback.
`--force` overrides the estimate, so that it can never bar an urgent filter.

**Why an estimate.** The routes meet the rules only after the answer, in slices. Rolling back at the first refusal would be exact, but neighbors would have seen half of a reload that "changed nothing".

**Test.** `tests/system/stress/test_import_rules_close_neighbors.py`. Its two cases without room failed before.
Two older tests check that the daemon survives such rules. They now reload with `--force`, so that their workload stays the same.

**Cost.** If less than 1 KB is free for each route, an edit of import rules passes over the table once more on the routing thread.

**What remains.** Only 256 prefixes of each offer are tried, so a catalog with many labels is underestimated. The budget then closes a neighbor, as before.
