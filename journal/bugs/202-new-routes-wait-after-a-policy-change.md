# After any change of policy, a slow reader got no new route until its whole backlog was sent

**Found by.** A model testing catalogs.

**How it showed.** 11 s after a reload that concerned another neighbor, 50 new prefixes waited 76 s for one that read 100 KB/s.

**Cause.** New routes waited for a whole lap of replacements, in case a filter turned some into withdrawals.

**Fix.** They wait only for the search of [201](201-swap-by-community.md), which sends nothing but withdrawals, and so does not go at the reader's pace.

**Test.** `test_new_routes_after_an_unrelated_reload` in `tests/system/catalogs/test_slow_reader_after_reload.py`.

**Cost.** See 201.
