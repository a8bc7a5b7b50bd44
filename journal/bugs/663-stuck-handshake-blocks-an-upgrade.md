# A neighbor that was stuck in its handshake prevented an upgrade

**Found by:** a model reading the code.

**How it showed:** With a hold time of 90 s, a neighbor sent its OPEN and no KEEPALIVE. The upgrade was refused after 30 s.

**Cause:** An upgrade waits for each session in OpenConfirm, since the other end may count it as established. That state can last 45 s, and the neighbor can enter it again at once.

**Fix:** An upgrade waits only for a handshake that is under 10 s old. No invariant would do, since a slow neighbor and a stuck one look the same.

**Test:** `test_a_neighbor_that_is_stuck_in_its_handshake_prevents_no_upgrade` in `tests/system/restarts/test_upgrade_leftovers.py`.

**Cost:** A handshake that has taken over 10 s is cut, and begins again. No route of ours depends on it.
