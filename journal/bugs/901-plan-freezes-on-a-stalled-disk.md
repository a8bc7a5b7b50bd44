# `plan` froze the routing while the configuration's disk did not answer

**Found by:** a model testing the operator's tools. It is in c543695c too.

**How it showed:** No command was answered, and a lost session's routes stayed at the neighbors, which breaks promise 2. A reload gave up after 10 s, as it should.

**Cause:** `spelled_like` asked the disk whether two paths are one file, on the routing thread and before the job that reads the file had begun.

**Fix:** The job does that too. A reload still looks at the control sockets' paths on the routing thread, but those are on the disk of the sockets, not of the configuration.

**Broken by the first version:** `absolute` throws for an empty path or a removed working folder, and nothing catches that on the job's thread, so the daemon died. A model testing the fix found it. That call now reports by its error code.

**Test:** `tests/system/operations/test_plan_on_a_stalled_disk.py`. It failed before the fix.

**Cost:** None expected; it was not measured.
