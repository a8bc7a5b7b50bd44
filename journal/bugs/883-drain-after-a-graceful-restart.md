# Just after a graceful restart, `drain` closed a session without tagging any route

**Found by:** a model testing the operator's tools.

**How it showed:** Another neighbor's End-of-RIB took over 35 s. The drain reported success, but no GRACEFUL_SHUTDOWN had been sent.

**Cause:** A drain waits 30 s at most for its news to spread, while a graceful restart defers all announcements for up to 60 s.

**Fix:** Those 30 s count from the end of the deferral.

**Test:** `tests/system/restarts/test_drain_after_a_graceful_restart_sends_no_tag.py`, which failed without the fix.

**Cost:** Such a drain takes up to 60 s longer. Nothing was measured.
