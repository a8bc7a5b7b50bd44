# One broken RTR connection at a start ended the wait for ASPA records

**Found by.** A model testing the connectors.

**How it showed.** A leak that the cache's ASPAs forbid reached a provider for a second and one transfer.

**Cause.** After a broken connection the client guesses version 1, takes those records, and hangs up to try version 2 again. The records were delivered before the connection counted as down, so they passed for the cache's answer.

**Fix.** A cache is up only while the client has not ended its connection.

**Test.** `tests/system/connectors/test_broken_transfer_ends_the_aspa_wait.py`, which failed before.

**Cost.** With rules that test ASPAs, a cache that hangs up on version 2 without an Error Report ends the first wait one second and one transfer later.
