# A route waited for the name of another prefix's catalog

**Found by:** the simulator, in 5 of 50,260 seeds. Two were traced then: 4401000920, and 4402009755 with `--features`.

**How it showed:** A neighbor waited over 2 s for a route whose catalog it knew. No promise of the brief broke, because a replacement still went by its deadline.

**Cause:** Twins with the same offers share a row, though their second homes may lie in different catalogs. A row is sent whole, so it waited for the
neighbor's reply to all those names.

Four later seeds had the same cause. A build that printed the free part of each waiting row, and changed nothing, failed as before and had printed the very prefix.

| seed | prefix | prefixes in its row |
| --- | --- | --- |
| 861089 | 33.0.2.0/24 | 9 |
| `--route-server` 77541001 | 32.0.1.0/24 | 3 |
| `--features --liars` 5300082025 | 33.0.3.0/24 | 3 |
| `--overlaps` 5400005001 | 33.0.34.0/24 | 2 |

**Fix:** The pass that names a row's catalogs also notes who waits for all of them. Only if somebody waits for some and not for others is the free part split off.

**Test:** `PassingOn.ARouteWaitsOnlyForTheNameOfItsOwnCatalog` and `test_no_route_waits_for_over_two_seconds`. All failed before.

**Cost:** Such rows split, and merge again later. That has not been measured.

**An earlier attempt** made a second pass over every waiting row of twins, and a build with it took about 7% more processor time in a cold start of 60 daemons: 3.2, 3.4 and 3.1 s against 3.0, 3.2 and 2.8.
It was not measured alone, and was not kept.
