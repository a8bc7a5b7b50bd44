# Short of memory, an expired cache's records stayed in force

**Found by.** a model testing the fixes of the memory guard

**How it showed.** With 110 of 128 MiB in use, the log said that one of two caches' records had expired, and 20 s later
its record still rejected a route

**Cause.** Only a new table could leave them out, and that did not fit

**Fix.** If it does not, the old table stays, with an index of the records that only the lost cache had, and validation
subtracts those. A whole table is tried again every 5 s. If even that index does not fit, the records do stay, and the
log says so. Dropping the table would have let a greedy neighbor turn validation off

**Test.** `tests/system/stress/test_expired_records_stay_in_force.py`, and `tests/unit/policy/matching_test.cpp`

**Cost.** A lost cache's records are freed after the next table is built, and not before

## The rest

The index did not fit when the two caches differed in most records. And a file's records expired only by a new reading, which copies them
three times, so short of memory they never did.

| option | verdict |
| --- | --- |
| keep room for a second table | It doubles RPKI's memory for a rare case |
| mark the records in the table itself | Reloads compare the old table with the new, so a table must not change. An IPv4 entry has room for only a one-byte generation |
| **a bit for each record, beside the shared index** | Chosen. It is 90 KB for today's RPKI, so it is taken without asking |

When a file cannot be read for lack of memory, its expired records are erased in place and left out in the same way. So are [ASPAs](740-aspas-lapse-without-room.md).
The cases `all-differ` and `test_a_files_records_expire` failed before.
