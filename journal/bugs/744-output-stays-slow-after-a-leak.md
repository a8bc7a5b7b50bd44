# After a leak under a resource limit, UPDATEs stay unpacked (open)

**Found by.** The model that mended [600](600-distant-limit-unpacks-updates.md).

**How it shows.** Under `RLIMIT_DATA` of 96 MiB, a leaker is closed for memory. A neighbor that connects later gets 15,000 scattered sets in 291,622 UPDATEs, so a slow reader needs several times as long.

**Cause.** The table's arrays keep their room, which was 33 MB here. Worklists count only fresh memory outside the margin, and there is none.

**What was tried.** The 21 MB of spare heap were counted too, and the test then passed. That change was not kept. Spare heap can be in small pieces, a worklist is one block, and its allocation cannot be refused.
So it would trade slow output for a possible death. That death is inferred, and was not forced. Trying the block first would take all fresh memory for a moment whenever it fails, from under other threads.
A worklist that is built and sorted in small pieces would be safe, and was not built.

**Test.** `test_after_a_leak_has_filled_the_memory` in `tests/system/stress/test_distant_limit_unpacks_updates.py`, which is marked.
