# A twin's withdrawal was lost (1310)

**Fixed,** before any release had it. 4b15e60b lacks the shortcut that caused it.

**Found by:** the simulator, with `--meds --first 94000082028`. It was one of about 29,000 fresh seeds, and has nothing to do with MEDs.

**How it showed:** A router kept a route for ever after its neighbor had withdrawn it, which breaks promises 2 and 3. An announcement could be lost in the same way.

**Cause:** The prefix was a lone twin in its first catalog, and lay in a run of twins in another. One message withdrew all other prefixes of the first catalog, and then that prefix by the other.
`EditPlanner` merged the second edit into the step of the first, since both were for one page. That step was marked as standing for the catalog's whole rest, so its prefixes were never read.

**Fix:** The step for an alias joins only other steps of the same record.

**Test:** `LoneTwinInARun` in `tests/unit/router/lone_twins_test.cpp`.
