# `plan` passed an RPKI file for which the reload lacked memory

**Found by.** A model following up a lead about reloads.

**How it showed.** With 500,000 new records and 60 or 75 MiB of room, `plan` succeeded, and the reload was refused and changed nothing. With 45 MiB or less, or 90 or more, they agreed.

**Cause.** A plan built a table in a way of its own. The reload's trial in `RoaFeed::prepare` also makes a batch and a sorted copy of the records.

**Fix.** A plan asks for that same trial, and forecasts with its table. Trials wait in a queue. A plan also reads its files as a reload does, sharing what has not changed with the running configuration.

**Test.** `test_plan_passes_only_an_rpki_file_that_fits` in `tests/system/operations/test_tools_overlook_a_state.py`, which failed before.

**Cost.** A reload may wait for a plan's trial, which was not timed. Within a megabyte or so of the line, two runs of the same trial can still differ, since the heap does.
