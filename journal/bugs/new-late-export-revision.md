# A swap passed through more prefixes when other neighbors' export rules changed too

**Found by:** a model testing catalogs, by reading.

**How it showed:** One reload changed six neighbors' export rules on a slow router. The last was to go from 32,768 prefixes to as many others, and held 48,944 on the way.

**Cause:** Each different change is a walk over the table, and they run one after another. New routes waited for a fixed time from the reload, which was over before the last walk began.

**Fix:** A neighbor's new routes also wait while its own walk runs, for 30 s at most, unless the walk before was its own too.

**Test:** `ExportRevisions` in `tests/unit/router/worklist_sharing_test.cpp`.

**Cost:** If a neighbor's walk is under way when the common wait ends, its new routes wait until that walk ends.

A single walk of over 30 s was left open, and has since been mended as part of [41](041-endless-reloads-trip-a-limit.md).
