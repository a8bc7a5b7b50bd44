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

## The same by shorter routes

The model then repeated `reload --confirm 1` while 14 providers kept returning, and the daemon still died. The longer routes
were suspected, but five of six deaths came in the *rollback*. Every failed allocation was a 512 KiB chunk in `OfferStore::open_chunk`.

**Cause.** Both the blame and the allowance went by the bytes in use. A shorter offer does not take the room of the longer one that it
replaces, so memory grew while those bytes fell. The guard saw every step, charged nobody, and closed nobody.
A neighbor could do the same with UPDATEs alone. In the sixth death, steps of 2 MiB outran the closures.

**Fix.** Three invariants, and no timer:

- A source is charged for the new room that its offers take, whatever they replace.
- Between two looks, that room keeps within the allowance and 1 MiB, however many sources there are.
- No neighbor gets a chunk from the last quarter of the margin. If it gets none, or the allocation fails, its session ends.

| option | deaths in the model's case | neighbors that all shorten their routes by UPDATEs |
| --- | --- | --- |
| before | 6 of 8 | one neighbor is enough to kill the daemon |
| the first two invariants | 0 of 8 | 40 leave 72 KiB, and 200 kill it: each closure frees nothing that the others can use |
| **all three** | 0 of 8 | it lives, and closes about half of them |

The first form of the third also kept room for a closure while a reload was being refused, and once closed a neighbor that only flapped.
Such work is awaited before any closure, so that room is now not kept while it runs.

A fix in the guard alone, such as a reserve that a failed allocation releases, was not built. It would put off the death by the size of the
reserve, with still nobody to blame, and only the table can stop in the middle of a slice.

**Tests.** `test_routes_that_get_shorter_near_the_limit`, and two of `OfferStore` in `tests/unit/table/storage_test.cpp`.

**Still open.** Only chunks have the hard stop. Rows and indexes rely on closures. The last quarter counts the heap's spare memory,
so in a control group, where no allocation fails, much spare memory in small pieces also leaves only the closures. Neither was measured.
