# With two routes at one metric, an edit of one withdrew all behind them

**Found by.** A model testing the set-ups that operators of other daemons have.

**How it showed.** A next hop that Linux reached was unresolved for good, or went by the standby.

**Cause.** The view was a set without order or duplicates, and a replacement removed every route of the metric.

**Fix.** Routes of one metric have a rank, and are added, replaced and removed as `fib_table_insert` and `fib6_add_rt2node` do.
Linux tells them apart by more than the view holds, so an edit among several also starts a listing. Such edits are not applied
twice to a listing that was under way.

**Test.** `tests/system/field/test_routes_with_one_metric.py`. `tests/system/kernel/test_lookups_at_random.py` compares with `ip
route get` under seeded changes.

**Cost.** A listing in the background after each such edit.

**What a listing does not show.** Linux keeps the paths of an IPv6 multipath route where they were added, and lists them together. If its first path is
dead and a route of another kind lies between the two, Linux takes that route, and Kestrel took the second path (seed 29 of the
random test). A router preference was not followed either. For such prefixes Linux is now asked which route it picks, after each listing, link
event or removed path. The last two tests of `tests/system/kernel/test_dead_routes.py` show both.

Linux takes only an address. At first two were tried, one in each half of the prefix, and narrow rules or longer routes could hide both. Now each stretch that those mark
off is tried too, up to 128 addresses, until every table with the prefix has answered (`network_contests.cpp`). Linux does not name a route that is `unreachable`, throws or is suppressed,
which failed seeds 29 and 2085. Each route is then tried in first place, and the order that best explains Linux's answers is kept. Both seeds now always run, and
`test_dead_routes.py` has the plain cases. Asking about each next hop itself was not needed, and would have come only after its first route was installed.

Seed 2019 showed another fault, now mended: an `unreachable` route behind a dead one counted, although Linux takes the dead one, which a rule may then suppress.

**Broken by that fix:** beside another program's 200,000 multipath routes with a dead path, each link event stopped the routing thread for 2 s, as a model trying to break
it found. At most 1,024 multipath prefixes are now asked about, and as many again with several routes at one metric (`AnotherDaemonsMultipathTableAsksForFewQuestions`).
