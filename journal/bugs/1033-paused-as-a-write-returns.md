# A link returned late if the daemon was stopped inside a write (1033)

**Found by:** a run of CI on 3a5d69de, in `test_a_pause_that_ends_before_the_cut`. It was no regression.

**How it showed:** With a hold time of 240 s, the link was back 10.5 s after the cut's end, and not within 3 s.

**Cause:** [The fix of 174](174-link-back-late-after-pause.md) lowered TCP's limit on resending after the write. A SIGSTOP that arrives during `send` takes effect as that call returns, so the bytes were in flight under the long limit.
A preloaded library that raises the signal there gave 10.7 s.

**Fix:** The limit is lowered before the write too, if nothing is unsent and the bytes fit both windows. With the same library the test then passed.

**Test:** `AStandIn.LowersTheLimitOnResendingBeforeAWriteReturns` reads the limit in a signal handler that runs as the write returns.

**Cost:** With a hold time of over 16 s, a write to a socket with unsent bytes takes one more system call. And if our own route to the neighbor is missing, and we are stopped in just that write, Linux ends the session after about 23 s of that. No order of the calls avoids both cases, and a cut is far more common than a missing route.
