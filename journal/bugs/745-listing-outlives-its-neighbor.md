# A stalled listing went on with another neighbor's routes

**Found by.** A model testing the clients, by reading.

**How it showed.** `show offers --neighbor` was not read while reloads removed that neighbor and added another. The rest of the listing had the new neighbor's routes, and it ended with success.

**Cause.** The filter kept only the neighbor's slot.

**Fix.** It keeps a `NeighborRef`, as the other listings do, and so ends with their error.

**Test.** `tests/system/operations/test_listing_outlives_its_neighbor.py`, which failed before.

**Cost.** A name is compared for each page and route, which was not timed.
