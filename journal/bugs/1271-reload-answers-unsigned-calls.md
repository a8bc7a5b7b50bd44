# A reload answers calls that lack their password (1271)

**Fixed,** before any release had it.

**How it shows:** While a reload changed any neighbor's password, an unsigned handshake from another neighbor's address could complete. The listener then shut down and dropped that connection, so no session was seen to come of it.

**Cause:** For TCP-AO, the listener began to remove all its secrets while it still listened, TCP MD5's included.

**Fix:** Passwords are removed after it has stopped listening. TCP-AO keys still go before, since Linux otherwise sleeps for each one. That is safe, because the daemon checks every accepted connection for its key.

**Test:** `test_no_unsigned_call_is_answered_during_a_reload` in `tests/system/sessions/test_passwords.py`, which failed three times of three.
