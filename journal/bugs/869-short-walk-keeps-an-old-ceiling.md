# In a small table, a swap trips the limit of a neighbor that once held more (open)

**Found by:** a model testing the fix of bug 854.

**How it shows:** A neighbor once held 400 prefixes, and now holds 200 and allows 220. A reload that swaps them for 200 others ends its session.

**Cause:** By reading, `Ceilings::set_walked` never sees a walk that ends within one turn, so the ceiling stays at the old peak.

**Still open.** No fix was tried.

**Test:** `tests/system/operations/test_short_walk_keeps_an_old_ceiling.py`, which is marked.
