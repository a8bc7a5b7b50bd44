# Before Linux 6.15, a cut behind a closed window went unnoticed for 48 s

**Found by:** a model testing sessions, timers, links and BFD.

**How it showed:** With a hold time of 90 s, a neighbor that had read nothing for 9 s was cut off. Its link was suspect 48 s
later.

**Cause:** Three unanswered window probes were wanted, since Linux may leave two quick ones unanswered. Without the limit on
back-off, the probes are as far apart as the window has been closed.

**Fix:** One unanswered probe is enough once nothing has been acknowledged for 2.5 s. The hold timer's wait for resent bytes uses
the same test.

**Test:** `tests/system/sessions/test_cut_behind_closed_window.py`.

**Cost:** On such a kernel, one lost probe can make the link of a neighbor that neither reads nor sends suspect, until its next
packet.

**Failed attempts:** None was built. TCP_USER_TIMEOUT brings the next probe forward, but ends the connection if we are late. TCP
keepalives do not run while bytes are queued. A second connection as a probe would be a collision for the neighbor.

**A window that has long been closed:** Linux's first probe after the cut still came up to as long again as the window had been
closed. Turning `TCP_REPAIR` off sends a window probe, even on a socket that never had it on (`do_tcp_setsockopt` in 6.1.197). So the
keepalive thread now sends one each second wherever Linux would not, and two unanswered ones count as Linux's three. The cut is
noticed in 3 to 5 s, as on a new kernel. `test_cut_behind_a_window_that_has_long_been_closed` shows it.

That option needs `CAP_NET_ADMIN`, which the packaged unit has. Without it no call makes an old kernel send anything into a closed
window, and the first fix is all that applies.

`test_without_privilege_an_old_kernel_adds_the_time_that_the_window_was_closed` checks that limit (14.8 s).

## Trusting BFD there failed

A build made the link suspect once BFD had failed, the window was closed and nothing had come for 2.5 s. In one of two runs, the link of the paused neighbor was then suspect before any cut, though its kernel still forwarded.
In the other the cut still took 14.7 s to notice; why the rule did not apply there was not traced. A neighbor that closes its window is usually paused or starved, which also silences its BFD, so BFD is least to be trusted exactly there.

One idea was not built: leave the last kilobyte of the neighbor's window unused, so that ordinary probes can always pass. Linux would then not wake us when the window opens, and every slow reader would have to be polled.

**Still open** before Linux 6.15 without `CAP_NET_ADMIN`. `test_a_window_that_has_long_been_closed_without_privilege` is marked. With it, the cut is now [noticed in 2.8 s](033-cut-link-stays-in-use.md#behind-a-closed-window-within-3-s).
