# A starting router did not wait for the neighbors of a range

**Found by:** a model testing sessions and limits.

**How it showed:** With `[fib]`, it announced its own prefix while its provider's table was still arriving.

**Cause:** The wait looked only at neighbors, and a range has none until they call.

**Fix:** An enabled range gets the same 4 s as a neighbor without a session.

**Test:** `tests/system/kernel/test_warm_up_ignores_ranges.py`.

**Cost:** A router with `[fib]` and a range announces 4 s after its start at the soonest.
