# A catalog showed other networks the prefixes that our policy rejects

**Found by.** The manual said so.

**How it showed.** A catalog was named onward as soon as one of its entries had a route, and its body lists them all.

**Cause.** Only export filters and marks such as NO_EXPORT were asked.

**Fix.** A catalog is named to nobody while every route to one of its entries is rejected. That includes internal neighbors, which
would pass it on without knowing. An unresolved next hop does not count.
Since [bug 45](045-filters-undo-catalogs.md), an edition without those entries is named instead, if they are at most a quarter. That ended the cost below.

Only a filter beside the AS that made the catalog still [hides entries](../hiding-entries.md).

The router that made a catalog records the entries that it withdraws, and names new sessions an edition without them (`test_withdrawn_prefix_in_catalog`).
Among 100 daemons with 900,000 prefixes under churn, a large member's return then took 38,000 to 41,000 UPDATEs in place of 33,000 to 34,000, and a heal about as many as before (two runs each).
Doing the same at every router that passes a catalog on would give each its own edition, and was not tried again.

**What remains.** A body that has been sent cannot be taken back. So an entry is still shown if it is first offered, or first
rejected, after the catalog was named; and so are those that another router has withdrawn. The first cannot be mended.
`test_withdrawn_prefix_in_a_customers_catalog` in `tests/system/catalogs/test_no_export_in_catalog.py` shows the second, and is expected to fail.

**Failed attempts.** Naming no catalog that has an entry without a route. Under churn most have one, so a session that returns gets them in UPDATEs. With 9432fff, in a lab of 40 daemons and
100,000 prefixes (`--cut small,carrier --churn 10`, one run each), two members' returns took 23,521 and 98,351 UPDATEs in place of 860 and 1,804. Large meshes miss
promise 3 in UPDATEs, so that would trade a promise of the brief for hiding prefixes that were on offer shortly before. Cutting catalogs again would bound how long they show, and was not tried for this.

Naming an edition without the entries that nobody offers, in the AS that made the catalog and beside it. The system test passed, and a carrier's return among 200 daemons under churn took 50,015 UPDATEs in place of 21,847 (one run each).
But in the story `EndlessNewPrefixesStillGoByNameAndOldNamesAreForgotten`, no route went by name any more. Probably a catalog is named while its routes are still being added, and an entry that has yet to be offered looks like a withdrawn one. Telling them apart needs a record of withdrawals.

**Test.** `ListedRoutes.ACatalogWithAnEntryThatWeRejectIsNamedToNobody`.

**Cost.** Behind a router that rejects one entry, the whole catalog travels in UPDATEs. With origin validation of a real table that
will be most catalogs. Meshes without import filters are not affected. In a chain of four daemons with 900,000 prefixes, of which the second
rejected one in 200, a load, a loss and a return took 24,550 UPDATEs in place of 821 catalog records. The loss and the return cost each router behind it
6 to 12 ms of processor time in place of 2 to 4 (three runs of each build, on a busy machine). That table had long runs of equal attributes; a real one will cost more.
