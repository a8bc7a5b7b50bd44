# A cache's many small changes piled up

**Found by:** a model testing the daemon under stress.

**How it showed:** A cache with 4,000,000 records added 120,000, one at a time. Its last change was not in force 60 s later.

**Cause:** A build made a pass over all records for each pending batch, so each build left more batches for the next.

**Fix:** A build joins each run of incremental batches into one.

**Tests:** `tests/system/stress/test_rpki_batches_pile_up.py`, and `RoaBatch.OnlyIncrementalOnesAreJoined`.

**Cost:** None.
