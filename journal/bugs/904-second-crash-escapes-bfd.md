# Stale routes stay if a restarting neighbor dies again (open)

**Found by:** a model testing the fixes to BFD in graceful restarts. It is at 350067ea too.

**How it shows:** With `bfd = true`, a neighbor crashes, starts again at once, and dies before BGP is back. Its stale routes were still there 20 s later, and by reading stay for its restart time.

**Cause, by reading:** The new process ends the old BFD session, and the next one waits up to 4 s for BGP. No session is up meanwhile, so none can fail.

**Still open.** No fix was tried.

**Test:** `tests/system/restarts/test_second_crash_escapes_bfd.py`, which is marked.
