# Losing many tables at once kills a daemon near its memory limit (fixed)

**Found by:** the end of another test, once, when its 30 neighbors happened to hang up within one turn. 6396996 has it too.

**Cause:** A sweep noted each offer that it removed from a catalog, in half a kilobyte, until the end of its slice. A slice is
measured in rows, and a catalog counts as few. So 30 tables of 220 catalogs made one list of 3.4 MB, and twice that while it grew.

**Fix:** The sweep commits whenever that list has 256 entries. The next core keeps no such list.

**Wrong guess:** that the sessions had to close one after another, as the log showed. Twelve gaps from 0 to 100 ms were tried, and only 0 killed it.

**Test:** `test_many_tables_are_lost_at_once_near_the_limit`. It failed in 4 runs of 4 before the fix.
