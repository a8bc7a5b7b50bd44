# A router that was behind put off the withdrawal of what a filter refuses

**Found by:** the simulator, `--storms --behind --first 4200013008` and `--storms --behind --liars --first 4200010002`.

**How it showed:** After a cut, a neighbor kept a route although its export filter refused the new one. The wait lasts up to 4 s, or 10 s on a crowded host.

**Cause:** That of [203](203-filtered-withdrawal-waits.md): the refusal is found among the replacements, which such a router puts off.

**Fix:** A swamped router runs the search of [201](201-swap-by-community.md) in its urgent rounds, after the failovers.

**Test:** `BehindAfterACut.WhatAFilterRefusesIsWithdrawnAtOnce` in `late_router_test.cpp`.

**Cost:** While it is swamped, export filters run twice on each replacement. Not measured on running daemons.
