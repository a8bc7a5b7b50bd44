# A reload that needed 23 MiB was refused with 118 MiB left

**Found by.** A model trying to break the fix of [267](267-own-prefixes-that-others-offer.md), which had caused it.

**How it showed.** A second router was given the list of 896,000 prefixes that it already heard by catalog, under a limit of 128 MiB.

**Cause.** The estimate counted a twin and an annex for each prefix, though the same list gives the same catalogs, which are then shared.

**Fix.** Before such a reload is refused, its new prefixes are cut as they would be, and the names looked up. Those in catalogs that the table has already count as new prefixes do.

**Test.** `test_a_second_router_originates_the_same_list`, in `tests/system/stress/test_reload_that_fits_is_refused.py`. Its script failed before. Beside it, a list with gaps is still refused.

**Cost.** The routing thread hashes the new prefixes once more, only in a reload or plan that would otherwise be refused.

**What remains.** It is still an estimate, and errs towards refusing where lists differ, or the router cuts no catalogs, as a route server does not.
