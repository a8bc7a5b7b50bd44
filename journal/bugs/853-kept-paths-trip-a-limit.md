# Paths that were kept for the kernel took an ADD-PATH neighbor past its limit

**Found by:** a model testing the core. It was a regression of the fix of [701](701-working-path-goes-behind-a-stalled-kernel.md).

**How it showed:** A reload took half of a table from two paths to one, and the other half from one to two. The neighbor was sent up to 20,000 paths in place of 15,000, and closed the session for its limit.

**Cause:** While a prefix waited for the kernel, it kept every path that worked. It had been looked at all the same, so the gate for new paths opened.

**Fix:** During a swap, a waiting prefix keeps no more paths than it is due. A working path still stays in place of a dead one.
That alone failed the test: a walk that began and ended in one turn was never seen by the gate. The exporter is now told when an import policy changes.

**Test:** `tests/system/add_path/test_kept_paths_trip_a_limit.py`.

**Cost:** If the kernel stalls during a reload, such a neighbor loses its surplus paths before the successor comes. Processor time was not measured.
