# A beaten route named a catalog to a neighbor that got no route (253)

**Found by:** the simulator, seed 7250120.

**How it showed:** A customer's export filter refused the installed routes to eight prefixes, so it got none. It was still named their catalog, whose body lists them.

**Cause:** The installed routes had come in UPDATEs. Such a route may go by a name that another offer for the catalog could disclose, and only that other offer was put to the filter.
The code was the same before editions.

**Fix:** Another offer names the catalog only to those whose filters pass the installed route.

**Test:** `CatalogFilters.ABeatenRouteNamesNothingToANeighborThatIsRefusedTheWinner` failed before the fix.

**Cost:** The filter runs once more for such a route, while the neighbor has not been named the catalog.
