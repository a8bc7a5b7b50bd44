# A mesh whose members filter and tag is too slow for promise 3

This also covers bug 44. **Still open.**

**Found by:** the benchmark `lasting`.

**How it showed:** At 125 daemons a core, promise 3 allows 125 daemons 60 processor seconds. With the [policies of the journal](../catalogs-lasting.md#filters) they took, in one run each on two cores of a busy machine:

```sh
PYTHONPATH=tests/system:bench python3 -m lasting build/bin --routers 125 --changes 0 --repeats 1 --policy \
    import-list import-length import-community import-tag export-tag export-prepend
```

| processor seconds | cold start | carrier | 10% member | partition | heal |
| --- | --- | --- | --- | --- | --- |
| filters that pass everything | **121** | 18 | 6 | 50 | **100** |
| some also drop entries | **118** | 20 | 14 | 50 | **102** |

So a cold start and a heal fit only up to about 60 daemons a core. The benchmark has no hold timers and does not check promise 2, which a partition of that cost probably breaks too.
No route was lost. A mesh after long churn (bug 44) was not run again.

**Cause:** An export filter that touches communities gets UPDATEs, and the routes have no name from there on. An import filter runs for each entry.

**Fix:** None, and none was tried this time.

**Test:** `test_members_that_filter_and_tag` in `tests/system/deadlines/test_thousand_daemons.py`, expected to fail.

**Failed attempts:** [Running a filter once for each class of entries](../experiments/classes-of-entries.patch) once took a heal from 63 to 9 processor seconds. It was written on d79793e and
never checked, and is the next step.
