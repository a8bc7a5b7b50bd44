# Far below a memory limit, a slow reader kept dead routes past the deadline

**Found by.** A model trying to break the fix of [408](408-returning-members-kill-a-limited-server.md), which had caused it.

**How it showed.** At a third of a limit of 96 MiB, a slow reader kept a lost provider's routes for 18 s. Without the limit it took 9.6 s.

**Cause.** Worklists had an eighth of the scratch memory, which is capped at the margin. So one held 65,000 rows, and a set whose prefixes lay scattered took an UPDATE in each.

**Fix.** Worklists may have half of what is free outside the margin. Once they take more than is still free, the long ones are made again, shorter.

**Test.** `tests/system/stress/test_distant_limit_unpacks_updates.py`. Its 15,000 sets took 73,064 UPDATEs before.

**Cost.** A slow reader's lap starts again when memory runs short.

**What remains.** Close to the margin, worklists are still short, and a slow reader needs several times as many bytes.
