# A reload of one import rule stalled the daemon, and ended healthy sessions

**Found by:** a model trying to break the fix of [278](278-takeover-withdraws-first.md), which caused it.

**How it showed:** With a full table and 100,000 own prefixes that each had communities of their own, the reload held up routing for over 20 s.

**Cause:** For each page, the takeover looked through every group of own prefixes, and none of that counted towards a slice.

**Fix:** The takeover is undone, since a short withdrawal is the smaller harm.

**Test:** The first of `tests/system/operations/test_reload_holds_nothing_up.py`.

**Cost:** Bug 278 is open again.
