# After a leak under a resource limit, UPDATEs stayed unpacked

**Found by.** The model that mended [600](600-distant-limit-unpacks-updates.md).

**How it showed.** Under `RLIMIT_DATA` of 96 MiB, a leaker was closed for memory. A neighbor that connected later got 15,000 scattered sets in 291,622 UPDATEs, so a slow reader needed several times as long.

**Cause.** The table's arrays keep their room, which was 33 MB here. Worklists counted only fresh memory outside the margin, and there was none.

**Fix.** Under a resource limit, a worklist may lie in the heap's gaps instead. It is then built and sorted in pieces of at most 2 KB (`worklist.hpp`).
Each free block wastes less than one piece, so the free bytes less a piece for each block are sure to be there. Worklists get half of that, less whatever fresh memory the margin lacks. They are given back as before when routes want the room.

| limit | prefixes in each of the leak's sets | UPDATEs before | after |
| --- | --- | --- | --- |
| `RLIMIT_DATA`, 96 MiB | 1 | 291,622 | 16,251 |
| the same | 6 | 87,180 | 15,418 |
| the same | 500 | 15,071 | 15,071 |
| `RLIMIT_AS`, 160 MiB | 1 | 291,622 | 16,251 |
| `RLIMIT_DATA`, 64 MiB | 3 | 291,622 | 49,917 |

Each ran once, with 300,000 prefixes.

**Attempts that failed.**

- Counting all 21 MB of spare heap for a worklist in one block passed the test. But that heap can be in small pieces, and the allocation cannot be refused, so it would trade slow output for a possible death. That death is inferred, and was not forced.
- Pieces with the usual radix sort need 24 bytes for a row. The table then took two worklists, and 31,624 UPDATEs. Sorting in place needs 12.

**Test.** `test_after_a_leak_has_filled_the_memory` in `tests/system/stress/test_distant_limit_unpacks_updates.py`, which was marked as failing.

**Cost.** Under a resource limit, counting the heap's free blocks takes up to a twentieth of the routing thread's time, and pieces sort more slowly. Neither was measured. The count's timer only bounds that cost.

**What remains.** Where the leak leaves less spare heap than 24 bytes for each row, beyond what the margin lacks, the table still takes several worklists, as in the last line. The room of the table's arrays serves none. `test_after_a_leak_under_a_tight_limit` is marked for that.
