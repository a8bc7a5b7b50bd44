# In a small table, a swap tripped the limit of a neighbor that once held more

**Found by:** a model testing the fix of bug 854.

**How it showed:** A neighbor once held 400 prefixes, and now held 200 and allowed 220. A reload that swapped them for 200 others ended its session.

**Cause:** A walk lowers each ceiling to what the neighbor holds. `Ceilings::set_walked` is told of walks at the end of a turn, so it never saw one that ended within its first, and the ceiling stayed at the old peak.

**Fix:** A change of import policy lowers the ceilings as it begins, if there are routes to judge. So a session that comes up lowers none.

**Test:** `tests/system/operations/test_short_walk_keeps_an_old_ceiling.py`. Both triggers failed before.
The same swap by an export rule, or by the communities of our own prefixes, passed without a fix in one run each, so those walks are left alone.

**Cost:** After such a reload, new prefixes wait for the routes that stay, as they always did in a large table. Nothing was measured.
