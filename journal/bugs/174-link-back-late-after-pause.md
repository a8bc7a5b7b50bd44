# With a long hold time, a link returns late if the daemon was paused as the cut began (open)

**Found by:** a model trying to break the fix of 68, which caused it.

**How it showed:** With a hold time of 90 or 240 s, the link was back 7 to 11 s after the cut's end. e131e18 took 1.3 s.

**Cause:** Between stalls, TCP's limit on resending is a ninth of the hold time, so that Linux does not give up on a paused
daemon. The keepalive thread lowers it during a stall, which a paused daemon cannot do.

**Fix:** None. A reset is worse than a late return, and the default hold time is not affected.

**Failed attempts:** A standing limit of 1 s under the longest TCP_USER_TIMEOUT, as in e131e18, was tried on a socket of Linux 7.3.
With our route to the neighbor missing, Linux ended the connection after 14.8 s: it counts refused sends as window probes, and
gives up after 15 whatever the timeout. So any limit that a paused daemon leaves behind trades the return against the session. Lowering the
limit on waking does not move a timer that is already set, and no socket call makes Linux resend (read in 6.1.197).

One way is left, and was not built: after each write, lower the limit if all its bytes are in flight. It would cost a system call for
each write, and still miss a cut that only a keepalive meets.

**Test:** `tests/system/sessions/test_link_back_late_after_pause.py`, expected to fail.

**Cost:** None.
