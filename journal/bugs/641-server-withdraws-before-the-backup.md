# A route server withdrew a route just before it sent the backup

**Found by:** a model checking a record of the wire, in [one campaign](../independent-check-of-0.4.md). Four repeats did not show it, and it was later forced from the code.

**How it showed:** A client read nothing while a member was lost. When it read again, it got a withdrawal and then the backup. That the campaign's 13 cases had this cause is likely, but was not shown.

**Cause:** At the deadline of promise 2, a server that is behind withdraws the routes that it has yet to replace. It spares a client whose socket is full, since that one sets its own pace.
But a client that was owed any withdrawal never counted as full, because a wave of withdrawals fills even a quick reader's socket for a moment.

**Fix:** A client also counts as full if it had no room at any look throughout a second. That is the period that the deadlines already use.

**Test:** `tests/system/deadlines/test_server_withdraws_before_the_backup.py`.

**Cost:** Such a client's dead routes wait for their replacements, as those of other slow readers do. Nothing was measured.
