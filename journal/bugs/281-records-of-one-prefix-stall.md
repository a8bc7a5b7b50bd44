# Many RPKI records for one prefix stopped the daemon

**Found by:** a model testing the daemon under stress.

**How it showed:** With 65,536 routes in 1.0.0.0/8, a cache added 100,000 records for that prefix. The routing thread was gone for 17 s, and a healthy session's hold timer expired.

**Cause:** `CoveringIndex` chained the entries of one prefix, so a validation was linear in their number, also for a prefix that merely followed them. Judging a table again counted rows but not validations.

**Fix:** An entry links to the nearest *wider* one, and the entries of one prefix are a sorted run, which a validation searches by origin. `Importer::reassess` counts its look-ups as effort. The case takes 0.1 s.

**Test:** `tests/system/stress/test_records_of_one_prefix_stall.py`. `Matching` compares the index with a plain search.

**Cost:** A validation visits every covering prefix, where it stopped at the first match. Not measured.
