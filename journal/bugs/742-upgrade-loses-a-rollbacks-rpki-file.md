# An upgrade lost the RPKI records that a rollback needed

**Found by.** A model testing the operator's tools.

**How it showed.** The RPKI file was renamed, and `reload --confirm` named the new one. After an upgrade and a rollback, a route that both settings reject was installed for good.

**Cause.** Only the running file's records were handed over. The earlier file was gone, so the rollback found none.

**Fix.** The state has the earlier file's records too, if its path differs. An older program may skip that record.

**Test.** `tests/system/restarts/test_rollback_after_an_upgrade_needs_the_old_rpki_file.py`, which failed before.

**Cost.** Such an upgrade carries two sets of records, which was not timed.
