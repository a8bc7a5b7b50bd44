# With a long hold time, a link returns late if the daemon was paused as the cut began

**Found by:** a model trying to break the fix of 68, which caused it.

**How it showed:** With a hold time of 90 or 240 s, the link was back 7 to 11 s after the cut's end. e131e18 took 1.3 s.

**Cause:** Between stalls, TCP's limit on resending is a ninth of the hold time, so that Linux does not give up on a paused
daemon. The keepalive thread lowers it during a stall, which a paused daemon cannot do.

**Fix:** The writing thread lowers the limit to 1.8 s itself, if all that the socket holds is in flight. Linux counts no window probes in that state, so the longest user timeout keeps it from giving up.
A later write that leaves bytes unsent raises the limit again, and so does the keepalive thread once all is acknowledged. A lone keepalive changes nothing, since probes soon follow one that is lost.

**Failed attempts:** A standing limit of 1 s under the longest TCP_USER_TIMEOUT, as in e131e18, was tried on a socket of Linux 7.3.
With our route to the neighbor missing, Linux ended the connection after 14.8 s: it counts refused sends as window probes, and
gives up after 15 whatever the timeout. So any limit that a paused daemon leaves behind trades the return against the session. Lowering the
limit on waking does not move a timer that is already set, and no socket call makes Linux resend (read in 6.1.197).

**Test:** `tests/system/sessions/test_link_back_late_after_pause.py`, which has lost its mark.

**Cost:** With a hold time of over 16 s, a write takes one more system call, and the first in a second takes three. That was not measured.
A window that shrinks in a cut while we are paused ends the session after 3.6 s, as it does with the default hold time.

**Left:** The link still returns late if the daemon is paused with bytes unsent, as in a large transfer or while our own host has no route. A reset would be worse. `test_a_pause_in_a_large_transfer` is marked for that, and took 10.1 s.

The first version also lowered the limit while unsent bytes fitted the window. By reading, a route that was then lost during a pause would make Linux count refused sends as window probes, and end the session. That was not reproduced.
