# A lowered backup kept its preference once it was the best route

**Found by:** a model trying to break the fix of bug 587, which had caused it.

**How it showed:** After a customer's drain, one border held the other's peer route at preference 0 for good, and used its provider.

**Cause:** A backup that became the installed route counted as sent already.

**Fix:** It is compared again like any changed route, and sent if its bytes differ.

**Test:** `tests/system/add_path/test_lowered_backup_stays_lowered.py`, which its finder saw fail.

**Cost:** After a failover, each such backup is encoded once more.
