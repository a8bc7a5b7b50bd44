# A swap by a rule on another border's routes tripped an iBGP neighbor's limit

**Found by:** a model testing the fix of bug 854. It fails at f3767149 too.

**How it showed:** The neighbor held 3,000 prefixes before and after a reload, and allowed 3,300. It was sent 6,000, and ended the session.

**Cause:** The route that stays is itself unchanged, so `Exporter::follow` returned before it noted the stay.

**Fix:** While a change of import policy walks the table, every stay is noted, also that of an unchanged route. At other times nothing changes, so backups wait for no more after a failure.

**Test:** `tests/system/operations/test_raised_ibgp_route_trips_a_limit.py`. Both triggers failed before, with and without ADD-PATH.

**Cost:** That of bug 854 now applies to these reloads too: new prefixes wait until the stays end. It was not measured again.
