# The index of export rules kills a daemon near its memory limit

**Found by:** a daemon with 256 customers, a list of 1,000 prefixes for each, and 3 MiB of free memory. It was never released.

**How it showed:** The daemon ended with `std::bad_alloc` when the first routes came. With 15 MiB free, it refused a reload that had fitted before.

**Cause:** Each bank copies its recipients' lists into an index when it first sends a route, and no budget counted that.

**Fix:** [The index takes only its share of the scratch memory](../shared-encodings.md#memory).

**Test:** `tests/system/stress/test_export_lists_kill_a_limited_daemon.py`. Every fourth seed of `OwnRules` checks the routes with a partial index.
