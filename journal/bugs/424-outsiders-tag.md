# An outsider's tag passed for a customer's route

**Found by:** a model, which left no script.

**How it showed:** In the new test, a route with `64500:1:1` that `ours` did not match reached the provider.

**Cause:** The tag was believed on every iBGP session, though a border of another make may let it in from outside.

**Fix:** Where `ours` is set, it alone decides for a route that has a path and has not been reflected. If it does not match, Kestrel's tags are removed before the rules run, so the route is no blackhole request and is reflected without them.

**Failed attempt:** At first this held for reflected routes too. Behind a BIRD reflector, that kept another Kestrel's customers and their blackholes from our providers (`test_ours_disowns_reflected_customers.py`), which is worse.
Nothing in such a route says that its border is a Kestrel. So the bug stays open behind reflectors of other makes, and has a marked test.

A second look found no fix either. An outsider can forge every transitive attribute, so a proof would have to be in LOCAL_PREF, ORIGINATOR_ID or CLUSTER_LIST, and changing those changes other routers' decisions.
A released Kestrel at the border would send no proof in any case, so its customers would be disowned as above. Only the border that lets the tag in can remove it.

**Cost:** The rules run twice for tagged routes there.

**Test:** `test_with_ours_an_outsiders_tags_count_for_nothing` in `tests/system/test_joining_an_as.py`.

## Without `ours` (mended)

With default settings, the tag was still believed from every iBGP neighbor. Now a neighbor whose OPEN no Kestrel could have sent is treated as if it had an `ours` that matches nothing.
The test is `tests/system/routes/test_foreign_border_lets_a_tag_in.py`.

Such an OPEN has neither of Kestrel's own capabilities, and either has a capability that Kestrel does not know, or lacks extended messages although we offer catalogs. BIRD, FRR and GoBGP are of the first kind, and OpenBGPD 7.7 is of the second. ExaBGP is of neither, and passes for a Kestrel.

**A wrong guess:** At first the absence of our two capabilities sufficed. Two of 14 seeds of the simulator's MED campaign then failed, since a Kestrel with `med = "standard"` and no catalogs has neither. Its customers were kept from our providers.

**A second wrong guess:** Next, a lack of extended messages sufficed. But a Kestrel concedes them after five refusals, unless the other end offers catalogs. Behind a proxy that refused such OPENs, both e0211dd8 and this version came up that way beside a router with `route_groups = false`, and their customers were kept from its providers.

**Left:** A router whose OPEN lacks four-byte ASes is still believed. The simulator makes such OPENs out of Kestrels' and expects their tags to count, and its model was not changed for so old a router.

A border of another make that sets the tag on purpose now needs `ours = { community = "OUR_ASN:1:1" }`, and the log says so at its first such route.

Behind a reflector of another make, the bug stays open for the reasons above. No new attempt was built for that.
