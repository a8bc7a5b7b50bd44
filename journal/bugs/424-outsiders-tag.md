# An outsider's tag passed for a customer's route

**Found by:** a model, which left no script.

**How it showed:** In the new test, a route with `64500:1:1` that `ours` did not match reached the provider.

**Cause:** The tag was believed on every iBGP session, though a border of another make may let it in from outside.

**Fix:** Where `ours` is set, it alone decides for a route that has a path and has not been reflected. If it does not match, Kestrel's tags are removed before the rules run, so the route is no blackhole request and is reflected without them.

**Failed attempt:** At first this held for reflected routes too. Behind a BIRD reflector, that kept another Kestrel's customers and their blackholes from our providers (`test_ours_disowns_reflected_customers.py`), which is worse.
Nothing in such a route says that its border is a Kestrel. So the bug stays open behind reflectors of other makes, and has a marked test.

A second look found no fix either. An outsider can forge every transitive attribute, so a proof would have to be in LOCAL_PREF, ORIGINATOR_ID or CLUSTER_LIST, and changing those changes other routers' decisions.
A released Kestrel at the border would send no proof in any case, so its customers would be disowned as above. Only the border that lets the tag in can remove it.

**Cost:** The rules run twice for tagged routes there. Without `ours`, such a border must still remove the tags itself.

**Test:** `test_with_ours_an_outsiders_tags_count_for_nothing` in `tests/system/test_joining_an_as.py`.
