# Many tables at once outran the memory guard

**Found by.** A model testing memory limits.

**How it showed.** Twelve providers each sent 500,000 routes to a daemon with 48 MiB. It closed eight or more of them, and then died of `bad_alloc`. Six did no harm.

**Cause.** The guard closed one session for each step of growth, and no step was ever given back. A trace of its looks showed two ways to use up the margin:

1. The others kept sending while the lost routes were swept in slices. Nine closures took the free memory from 5.3 to 0.4 MB in half a second.
2. Offers of all neighbors share chunks, so none is freed. A neighbor that returned refilled its room, and was only closed once it had taken one more step

**Fix.** For the first, the guard removes the lost routes before anything more is read. For the second, a closure deep in the margin sets a ceiling on what all neighbors may store, a little below
what they had then. Whoever has lately grown the most is closed at that ceiling, before the process grows. It is lifted once memory is free again. Neither needs a timer.

| option | result |
| --- | --- |
| lower the ceiling at every closure | the daemon lived, but the ceiling crept down until only two tables were left |
| lower it only if the process has grown since | chosen. Three tables stay, and free memory stays at 4.1 MB through every return |
| refuse new chunks in the offer store | not tried: rows and prefixes grow by `malloc`, and would have crept in the same way |

The guard also ignored `memory.high`, above which the kernel stalls the whole process. That now counts as a limit.

**Test.** `tests/system/stress/test_many_tables_outrun_the_guard.py`, and `throttled-group` in `tests/system/test_resources.py`.

**Cost.** Such a closure takes the routing thread for one sweep of the table. The ceiling rests on an estimate of each neighbor's bytes, so it can refuse cheap routes that would have fitted.

## The same by a reload

The same model then added a community to every import, with seven tables close to the limit, and the daemon died again.
The longer offers were of another size class, so the room that a closure freed was of no use to the others, and all went on
growing. Each closure also installed the next neighbor's whole table, which took memory for holds. The allocation that failed was the pacer's.

Deaths at twelve limits from 46 to 51.5 MiB:

| option | deaths |
| --- | --- |
| before | 5 of 12 |
| in the last quarter of the margin, close all that grow alike, one after another | 1 of 12: the last session was closed, but too late |
| **while import runs again, close those together from half of the margin on, and sweep once** | 0 of 24. The two parts were not measured apart |

This is a special case, because tables that are still arriving do reuse the freed room, and closing them all would cost
sessions that fit. Such a reload can close every full table. The invariant would be a store that gives a closed
neighbor's memory back, and that needs chunks for each neighbor.
