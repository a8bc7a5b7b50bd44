# Before Linux 6.15, cuts of 4 to 5 s ended sessions with BIRD

**Found by:** a model measuring short cuts; [back-off.md](../back-off.md) has its runs.

**How it showed:** 9 sessions of 24 fell to BIRD's hold timer, which may run for as little as 6.75 s of the 9.

**Cause:** Without `TCP_RTO_MAX_MS`, our TCP resent 3.3 and 6.6 s after a loss, and the last keepalive was a second older.
`TCP_THIN_LINEAR_TIMEOUTS` did not help. Linux grants it only for the first six tries, which were spent within 1.6 s, and not during
the first slow start, which a quiet session under BBR never leaves (`tcp_retransmit_timer` and `tcp_stream_is_thin` in 6.1.197).

**Fix:** On such a kernel the option is off at first, and the keepalive thread turns it on once the gap has passed 1.2 s. The doubling
then starts again, so TCP resends at about 3.3, 3.5, 3.7, 3.9, 4.3, 5.1 and 6.7 s. The socket uses CUBIC, which is Debian's default.

**Test:** `test_an_old_kernel_resends_soon_after_a_cut_of_almost_five_seconds` in `tests/system/test_short_cuts.py`.
With BIRD 2.0.12 and cuts of 4 to 5 s at random phases, 10 sessions of 24 fell before the fix and none after. The old kernel was
Linux 7.3 with the option hidden.

**Cost:** On such a kernel, a host's choice of another congestion control does not apply to BGP. Under CUBIC a link returns up to
1.3 s later after a cut of 1 to 3 s. With four or more segments in flight, or a paused daemon, TCP backs off as before.

**Failed attempts:** None was built. `TCP_USER_TIMEOUT` brings a try forward, but Linux ends the connection at that very try unless
we have lifted the timeout by then.
