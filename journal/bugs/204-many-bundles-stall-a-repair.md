# Twelve different export lists made a repair of listed prefixes take 20 s

**Found by:** a model testing catalogs.

**How it showed:** 900,000 prefixes came by catalog, and twelve customers each took another half. A new path or a failover took 20 s, a
lone change waited 4 s, and routes with a backup were withdrawn as a last resort: 4.5 million with twenty customers.

**Cause:** Each combination of holders is a bundle, so a catalog had thousands. Many steps went through all of them for each one:
prefetching before a row was sent, the search for the largest in `Holds::is_early()`, for a vacant one, for an entry's (each winner, each ended offer,
each question, each reply of the kernel), for an open hold, and the writer's search among its shares. The sweep and the reader of records counted a catalog
as if it had a few bundles.

**Fix:**

- A catalog with more than 64 bundles has an index from entries to bundles, and remembers which of its pages are full.
- Prefetching and the two guesses leave out such a catalog. The writer splits off at most 64 shares at a time.
- The sweep and the reader count bundles as work, so their slices end in time.

**Test:** `ManyBundles` in `tests/unit/router/divided_catalogs_test.cpp` shows the slices. The time is not tested.

**Cost:** 8 KB for each catalog with more than 64 bundles.
