# `plan` passes an RPKI file for which the reload lacks memory

**Found by.** A model following up a lead about reloads.

**How it showed.** With 500,000 new records and 60 or 75 MiB of room, `plan` succeeded, and the reload was refused and changed nothing. With 45 MiB or less, or 90 or more, they agreed.

**Cause.** A plan builds only a table. The reload's trial in `RoaFeed::prepare` also makes a batch and a sorted copy of the records.

**Still open.** No fix was tried. A plan should run that same trial, which today serves one reload at a time. An estimate of the room would only move the disagreement.

**Test.** `test_plan_passes_only_an_rpki_file_that_fits` in `tests/system/operations/test_tools_overlook_a_state.py`, which is marked.
