# A cut of a link that carried no installed route did not hurry the routes of a colleague's link

**Found by:** counters in a trial build, in [a partition of 1,000 daemons](001-deadlines-of-starved-hubs.md#putting-off-a-flood), and then by reading.

**How it showed:** On a crowded host, a router whose routes to a lost network all went by a colleague replaced them only after its pause of 6 s, though their deadline counts from the cut.

**Cause:** A network counted as cut off only once an installed route had been lost with our link to it.

**Fix:** It counts from the moment that a link with any offer goes out of use.

**Test:** `AColleaguesRouteThroughTheLostNetworkGoesFirstIfOurLinkCarriedNothing` in `crowded_host_test.cpp`, which fails without it.

**Cost:** For a hold time after such a cut, those replacements go ahead of others. Its gain at full size was not measured by itself.
