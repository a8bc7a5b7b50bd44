# A removed own prefix stays announced on a starved router

**Still open.**

**Found by:** the history check.

**How it showed:** With 900,000 lines in `originate_file` and a hundredth of a core, a removed prefix was withdrawn after 21.6 s.

**Cause:** A file with an error must change nothing, so nothing is withdrawn before all of it has been read. That takes about 0.2 s of processor time, where the
deadline allows this router 0.14. About a third is the table of communities' spellings, a quarter is parsing prefixes, and the rest is sorting and placing them.

**Fix:** None.

**Test:** `tests/system/deadlines/test_removed_own_prefix.py`, expected to fail.

**Failed attempts:** A request stopped a long reading that was under way, and started it over, once. It took 23.5 s beside the unchanged daemon's 21.6: the starved
daemon takes the test's two signals for one, so a single reading is already too slow.

Untried: keep a hash and the prefixes of each stretch of lines, and parse only the stretches that have changed. It would cost about 8 bytes a prefix. Hashing the file, and copying and comparing
the lists, would still take an estimated 60 ms, so it would move the limit by three times and not remove it.
