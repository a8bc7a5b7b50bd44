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

## Still open: a backlog that outlasts the deadline

Without both a cut and BFD to go by, a backlog that is still arriving 12 s after the pause keeps the routes. At 48 kbit/s they are still there after 20 s.
The receiver cannot mend that, since a live neighbor puts the same bytes on the wire. `test_a_backlog_that_outlasts_the_deadline` shows it between Kestrels, and `test_a_backlog_that_is_not_a_kestrels` with other software. Both are marked.

Two more tests pause the sender in the middle of a long transfer. Each case was run 20 times at once, on three cores of a busy machine.

| test | case | the routes went after | mark |
| --- | --- | --- | --- |
| `test_a_pause_in_the_middle_of_a_long_transfer` | 48 kbit/s | over 20 s | `known_bug` |
| | 256 kbit/s | 14.3 to 18.7 s | `known_race` |
| `test_backlog_in_short_segments.py`, which adds a cut | a password at 96 kbit/s | 19.2 s in two runs, and under 11 s in the rest | none since bug 910 |
| | the other seven | 7.1 to 13.3 s | none |

In those two runs the link was taken into use again during the pause, and only the hold timer removed the routes. [Bug 910](910-backlog-passes-for-short-segments.md) has the cause and the fix.

## A bound at the sender failed

A socket was to hold no more, unsent or in flight, than its link delivers in a second, plus three segments. Bytes in flight counted, because the link's own queue holds most of the backlog.
That mended the marked test: in 20 runs the routes went after 9.9 to 13.4 s. But it is a second congestion control above TCP's, and it broke promise 2 on more ordinary paths. Models testing it found these:

| case | without the bound | with it | cause |
| --- | --- | --- | --- |
| 50,000 dead routes at a prompt reader 0.6 s away | 10.6 s | 14.8 s | a quiet session forgot its speed, so each repair doubled from three segments |
| 100,000 withdrawals once a queue has raised the round trip to 1.1 or 1.5 s | 5.0 and 5.5 s | 17.8 and 23 s | the window stopped doubling |
| 60,000 routes from a sender that runs for 20 ms in every 1.5 s | 4.6 s | over 60 s | the same |
| a pause and a cut in mid-transfer, with IPv6 or in a tunnel | 10 to 12 s | 16 to 18 s | writes were rounded to 1,448 bytes, and their short ends passed for signs of life |

So it was undone. [The patch](../experiments/send-window.patch) is a later version, which keeps a proven speed, discounts long gaps between acknowledgements, and rounds to the real segment.
In one run, it took 10.9 s in the first case and 11.3 s in the last, and the third passed. The second was not run, and a session with a password still took 16.6 s at 512 kbit/s, which was not traced. No other model has tested it.
It can never help with other software or a proxy, nor on a link that slows down after it has proved fast.

`test_distant_neighbor_misses_the_deadline.py` and `test_queue_of_a_second_throttles_withdrawals.py` guard against another such attempt.

Three cases of `test_backlog_in_short_segments.py` at 256 kbit/s passed 40 runs each, but took from 7.1 to 13.7 s of their 14, with no gap below the limit. The same backlog takes a longer transfer past it.
They were marked as races for a while, which a reader rejected, since they had never failed. They may fail a run of CI.
