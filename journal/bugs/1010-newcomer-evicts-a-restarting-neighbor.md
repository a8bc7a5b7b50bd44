# In a full range, any connection evicted a neighbor that was restarting

**Found by:** a model.

**How it showed:** The neighbor's stale routes went, and the newcomer had its place.

**Cause:** Every neighbor without a session counted as one that may be forgotten.

**Fix:** A restarting neighbor keeps its place, and the newcomer is refused. Two more places had the same fault. A reload that moved a restarting neighbor into a range forgot it, and on an unnumbered link any other router displaced it.

**Cost:** A router that replaces a dead one on an unnumbered link waits until our help for the old one has ended.

**Test:** `tests/unit/router/restart_waits_test.cpp`. The cases of the range and the reload were seen to fail without the fix.
