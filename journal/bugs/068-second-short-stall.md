# On Linux 6.1, a session's second short stall ended it

**Found by:** a model testing sessions, timers, links and BFD.

**How it showed:** Two stalls of half a second, a minute or more apart, ended a healthy session with "send hold timer expired". It
showed on Debian 12's own kernel, in an emulator.

**Cause:** The send hold time was also given to Linux, as TCP_USER_TIMEOUT. `tcp_probe_timer` in 6.1 counts it from
`icsk_probes_tstamp`, which most ends of a stall do not clear. Read in Debian's 6.1.197.

**Fix:** The option is no longer set on a session's socket, and the daemon's own send hold timer does the whole job. It now goes
by TCP's count of delivered segments, so it also runs while the kernel holds all our bytes, and any acknowledgement starts it
again. The option had a second use: from Linux 6.15 the limit of 1 s on resending would make Linux give up after 14 s. So between
stalls that limit is a ninth of the hold time. The keepalive thread lowers it during a stall, and sets the longest user timeout
only while Linux resends under the lowered limit, which an older kernel never does.

**Test:** `test_linux_gets_no_timeout_to_count_from_a_first_stall` in `tests/system/sessions/test_second_short_cut.py` reads the
option from the daemon's sockets, and fails on any kernel without the fix. The two scripts that need a real 6.1 are beside it, and
[pass on one](../linux-6.1.md). `test_a_cut_of_twenty_seconds_within_a_long_hold_time`,
`test_a_stuck_reader_is_closed_also_if_the_kernel_has_all_its_bytes` and the unit test `SendHoldTimer` guard what the option used
to do.

**Cost:** A stuck reader whose bytes all fit into the kernel is closed up to a hold time later than before. A stalled connection
is looked at once a second.

**Failed attempts:** None was built. The longest timeout on every socket would only put the reset off by 25 days.

**Broken by the first attempt:** A model that tried to break it had Linux end sessions on a link of 128 kbit/s, where one recovery
lasts over 14 s, and on hosts with a low `tcp_retries2`. The longest user timeout is now set throughout a recovery, and on an
older kernel from the second resending until the next look. There, a reset now takes a closed window within a second of a cut's
end, on a session whose first stall was over 24 days ago. The send hold timer also no longer starts again when the kernel merely
takes more bytes. `test_linux_gives_up_on_a_slow_link.py`, `test_few_tcp_retries.py` and `test_stuck_reader_closed_late.py` show
these. Bug 174 is a cost that remains.
