# A short cut ended a session if it met a closed window and a pause

**Found by:** a reading of [back-off.md](../back-off.md); repeated on a running daemon, 8 times of 8.

**How it showed:** A neighbor's window had closed on bytes in flight. The daemon was paused for 2.8 s, and the link cut for 3 s.
Linux ended the connection.

**Cause:** In that state Linux gives up after a silence of twice `TCP_RTO_MAX_MS`, which was 1 s. The keepalive thread raises the
limit as the silence grows, but it was paused too.

**Fix:** The limit always leaves room for a pause of a third of the hold time. Behind such a window it is half the sum of that pause
and the silence so far, and our own window probes keep that silence short. At rest it is no less than 1.8 s, in case the window
shrinks while we are paused.

**Test:** `test_such_a_cut_while_the_daemon_is_paused` in `tests/system/test_short_cuts.py`.

**Cost:** When such a window opens, TCP resends within 2 s and not 1, or 3.5 s without `CAP_NET_ADMIN`. With longer hold times that
is up to as long again as the window was closed, as on older kernels. So a router that has read nothing for a whole hold time now
excuses 3 s of further silence, and not 1, if its kernel has dropped segments and the neighbor's TCP answers.
