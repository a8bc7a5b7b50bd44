# A returning prefix is announced more than once (open)

**Found by.** Counting records in the lab.

**How it shows.** After a return or a heal, a router passes on a worse route that comes first, and then the better one. No table is wrong, and no deadline is missed.

**Cause.** Links come back up to two seconds apart, and new routes are not delayed.

**Fix.** None beyond the hold for an entry whose catalog mostly goes a better way. When the worse route comes, nothing tells a router whether a better one will follow. To announce
only once it must withhold a working route for as long as the better one could take, and each hop would add that time to every repair in which none comes.

**Test.** `tests/system/catalogs/test_returning_prefix.py` checks that each of the two routes is announced once.

**Cost.** None.

**Failed attempts.** [Two kinds of waiting](../good-news.md#what-failed) were measured, and neither helped. No further one has been built.
