# A reload that first named an RPKI cache killed a daemon near its memory limit

**Found by.** A model testing memory limits. The fix of [20](020-rpki-fails-open.md) brought it in.

**How it showed.** With 900,000 routes and 14 MiB left, the daemon died of `bad_alloc` in the middle of the reload.

**Cause.** The list of routes that may do without records is as large as the table. It was built after the reload had been accepted, where nothing can fail any more.

**Fix.** It is built first, as work that may be refused, and kept until the reload has used it. If it does not fit, the reload is refused and nothing changes.
An estimate would have been one more thing to keep true, and a smaller set would only have moved the limit. `plan` does not foresee this refusal.

**Test.** `tests/system/stress/test_first_cache_kills_a_limited_daemon.py`.

**Cost.** None measured.
