# Writer threads outrun a CPU quota

**Found by:** reading how the threads are counted.

**How it showed:** In a control group with a quota of half a processor, a router with 40 customers started a writer for each core of the host.
Linux stops a whole group that has used up its quota until the period ends, which is 100 ms by default. Eight busy threads in a container with one processor would stand still for most of each period, and so would BFD's thread.
A single routing thread never met such a quota. The stalls follow from the kernel's rule, and were not measured.

**Cause:** The count came from the process's affinity alone.

**Fix:** `usable_processors()` also reads the quotas of our control groups, of both versions, and rounds down. It does so once, when the threads start.

**Test:** `test_a_quota_of_less_than_two_processors_allows_no_writer`.
