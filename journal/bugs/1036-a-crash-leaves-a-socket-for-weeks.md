# A crash during a cut left a socket that resent for 25 days (1036)

**Found by:** tracing stalls of the system tests ([chance failures](../chance-failures.md#six-failures-in-one-minute)). The machine had 2,170 orphaned TCP sockets that never went away.

**Cause:** While a connection resends, the daemon sets `TCP_USER_TIMEOUT` to its largest value, since the hold timer decides when to give up. If the daemon was killed then, Linux kept the socket
in FIN-WAIT-1 and resent every second, for 2^31 ms or until the neighbor answered. It also kept the socket's network namespace. e0211dd8 sets the same timeout.

**Fix:** `SO_LINGER` of zero is set and cleared together with that timeout, so Linux resets such a connection when its process ends. A shorter timeout would have been one more guess, because Linux counts it from the start of a recovery.

**Test:** Both cases of `test_no_connection_outlives_the_crash` failed before.
