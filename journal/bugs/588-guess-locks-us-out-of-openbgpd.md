# A wrong guess made OpenBGPD shut us out for two minutes

**Found by:** a model testing other makes.

**How it showed:** A passive OpenBGPD closed our calls during its idle hold time. One time in eight, the first call that it took had a shortened OPEN. We then sent a Cease, and it doubled that time to 122 s.

**Cause:** Every hang-up counted as a sign of [an old router](new-old-router-refuses-open.md), and we took a second call to be free.

**Fix:** A neighbor that has not read our OPEN cannot have minded it. So a hang-up counts only if the neighbor sent its own OPEN, or closed in order after it had acknowledged ours. Closing with unread bytes gives a reset, or a FIN that leaves them unacknowledged.

**Test:** `tests/system/sessions/test_guess_locks_us_out_of_openbgpd.py`, and `test_calls_that_are_closed_unread_shorten_no_open` in `tests/system/test_refused_capability.py`.

**Cost:** An old router that reads our OPEN, says nothing and resets the connection is no longer guessed at. Behind a TCP proxy, an idle OpenBGPD still looks like an old router.
