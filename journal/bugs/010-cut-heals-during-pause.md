# A cut that healed while one end was paused kept dead routes for 17 s

**Found by:** the lab, seed 9404; repeated on two daemons by a model testing the core.

**How it showed:** The origin was cut off and paused. When the cut ended, its kernel resent one UPDATE, and its routes stayed for
a whole hold time from then.

**Cause:** The hold timer took any bytes for a sign of life, though these had been written at the start of the cut.

**Fix:** Once a link has been suspect, the first burst of bytes that arrives counts as heard no later than 2.3 s after our bytes
went unanswered. Anything that arrives over half a second later shows that the neighbor outlived the cut, and earns the whole hold
time. If we are too late to tell the two apart, the bytes count as new. The lab's allowance for this case (3ffa03f) is undone.

This exception to the hold timer [ended healthy sessions](new-late-keepalive-after-a-short-cut.md), and was later deleted. `LifeWatch`, below, keeps the deadline alone.

**Test:** `tests/system/deadlines/test_cut_heals_during_pause.py`; `LifeWatch` in `tests/unit/router`; and
`test_bytes_that_a_paused_router_left_in_a_cut_do_not_restart_the_deadline` in `tests/lab`.

**Cost:** A live neighbor must send something new within the hold time and 2.3 s of a cut's start. With the default hold time, a
cut of 6 s or more can therefore end a session with another make that used to outlast it. That is by arithmetic; the promise is a
third of the hold time.

**Broken by the first attempt:** A model that tried to break it ended 12 sessions of 15 between Kestrels with two cuts of 4.9 s,
and some with one cut on a long line: once BFD is heard again, the next keepalive is 3 s off. BFD that is heard now counts as
proof of life, and each outage has a limit of its own. An outage during a link's probation was also missed.
`test_two_cuts_of_five_seconds.py`, `test_five_second_cut_on_a_long_line.py` and `test_second_cut_heals_during_pause.py` show
these.

**A backlog on a slow link:** If the paused daemon's kernel held bytes that took over half a second to arrive, their tail counted
as new, and the routes stayed 17.6 s. With BFD times too slow to notice the cut, one resent message did the same (16.7 s). A live
neighbor that is sending its table can look the same, so `LifeWatch` leaves the session to the hold timer, and only takes the routes
out of use, at the same moment. It begins to doubt at a suspicion, when BFD falls silent, or, with slow BFD, when a keepalive has gone
unanswered for a second. Any BFD packet ends the doubt, and so do short segments that follow a gap or other short ones, since TCP
fills its segments while it has a queue. Otherwise the routes go once a keepalive is overdue after the last byte, or at once if
there was a real cut, BFD stopped with it, and no more than 256 KiB have come. `test_backlog_resent_during_pause.py` has each
case, and two with a live neighbor.

Its cost: with BFD times of over 1 s, keepalives go every second. A live neighbor loses its routes for a while if BFD is filtered
from a cut onwards while it fills a link of under 200 kbit/s.

Two attempts failed on the way. The mean size of segments alone took repeated and reordered ones for short ones, and at 128 kbit/s
about half were those. And any suspicion counted as a cut, though a slow link's queue causes suspicions too: with BFD filtered, a live
neighbor's routes were withdrawn. A model that tried to break the result put the cut in the middle of the backlog, when the link was
suspect already, and its gap passed for an empty queue. The watch now sees for itself whether TCP is answered during a gap.

## The sender's bound

Without both a cut and BFD to go by, a backlog that was still arriving 12 s after the pause kept the routes. At 48 kbit/s they were still there after 20 s.
The receiver cannot mend that, since a live neighbor puts the same bytes on the wire. So the sender does.

**The invariant.** A socket never holds more, unsent or in flight, than its link has delivered in the last second, plus three segments (`SendWindow`).
Bytes in flight count because the link's own queue held most of the backlog. A quiet session has no measurement, so a burst starts with three segments and doubles in each round trip, as TCP's slow start does.
Once the neighbor's own window is full, the reader is the limit and not the link, and the kernel's bound of 64 KiB applies as before.

**Test.** `test_a_backlog_that_outlasts_the_deadline` has lost its mark. In 20 runs of its two cases, and of a pause in the middle of a long transfer, the routes went after 9.9 to 13.4 s. A first version with 2 s and four segments took up to 13.7 s. `WindowedLink` has the unit tests.

**Cost.** No event tells of an acknowledgement, so a socket that is held back is polled, after an eighth of the time that it has waited. Over a round trip of 100 ms, three bursts of 200,000 prefixes on a quiet session took 0.4, 0.3 and 0.1 s, against 0.1 s each. On a short link there was no difference.
A sender that ran for 20 ms in every 1.5 s needed 12 s for 60,000 routes, against 5 s. Those are single runs, with BBR, on a busy machine.

**Broken by the first version.** It counted the second by the wall clock. A sender whose turns were further apart found nothing delivered lately, and sent three segments in each: those 60,000 routes took over 60 s.
Behind 2.5 s of other traffic's queue they took 42 s in place of 28. A slow link acknowledges evenly, so a gap of over 0.6 s says little of its speed, and now counts for an eighth. Both cases then grow, and the second takes 28 s again.
So that a trickle through a shaper earns nothing from that, only bytes that filled the window count. `tests/system/sessions/test_send_window.py` has the starved sender.

**Left.** Other makes and older Kestrels leave their kernels more, and nothing that we can see tells their backlog from a live table. The same holds behind a TCP proxy, and if a link slows down within 8 s of having proved fast.
By arithmetic, three segments alone use up the slack on a link of under about 20 kbit/s. `test_a_backlog_that_is_not_a_kestrels` shows the first case, and is marked.
