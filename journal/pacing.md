# Pacing: when to announce a backup

The timer now only stands in for sources that cannot be [asked](asking.md), and has lost its terms for bytes and floods. Storms, and the withdrawal between one hold and the next, have given way to [deadlines](schedule.md).

When a prefix dies, each router that loses it falls back on routes that are dead too, and announces
them. Sent at once, one withdrawal at the edge of 1,000 daemons cost 8.5 to 9.0 times the *floor* of
one UPDATE on each session that carried the route. The aim was 1.2, with a backup announced within
150 ms on an idle router.

**Shipped: hold on loss.** A router that loses its installed route installs the backup and sends
every withdrawal at once, but announces nothing for that prefix during a hold. Colleagues get a
withdrawal meanwhile. The hold is 3 round trips plus 8 times the event loop's lag beyond 15 ms, kept
between 100 and 900 ms, and its length is judged when it would end. The last four sections refine it,
and the rows marked *shipped* are from before them.

It costs 1.00 times the floor on 1,000 daemons, and on five daemons a backup reached the customer 111
to 117 ms after the loss (five runs). The price is
reachability: routers go without a route for longer than under any unpaced scheme. And it does not
reach the floor on deep chains of slow links, on dense meshes of them, or on very large ones.

## The options

[variants.patch](experiments/pacing/variants.patch) adds them all to commit 3dda433, chosen by words
in `KESTREL_PACING`.

| word | what changes |
| --- | --- |
| `at-once` | no pacing; changes only coalesce |
| `interval` | one batch of announcements to external neighbors every 500 ms |
| `fixed` | the first design: 3 round trips + 2 x lag, at most 600 ms, fixed when the hold begins. With `steep`, 6 x lag |
| `exempt` | colleagues are not held |
| `flush` | external neighbors get a withdrawal during the hold too |
| `rule4` | no hold for a colleague's withdrawal within half a hold of an announcement |
| `busy` | the hold goes on, for up to 1 s more, until no UPDATE has been read for 20 ms |
| `age` | the time that input waited in the socket counts as lag |
| `renew` | each further loss restarts the hold |

## In the simulator

`kestrel-sim study --routers 300 --trials 10 --shape SHAPE`, one prefix at a time, with the same
events for every option. Each cell is: LAN / links of up to 40 ms (`--delay 40`) / up to 100 ms of
wait for a processor (`--lag 100`) / the same wait beginning with the event (`--sudden`).

The origin withdraws. UPDATEs over the floor:

| | tiered | dense | chain |
| --- | --- | --- | --- |
| `at-once` | 7.0 / 16 / 4.9 / 4.7 | 14 / 60 / 7.6 / 8.4 | 24 / 225 / 14 / 15 |
| `interval` | 5.0 / 3.1 / 2.6 / 2.7 | 6.4 / 3.5 / 4.0 / 3.6 | 5.1 / 4.3 / 6.0 / 6.0 |
| **shipped** | 1.00 / 1.03 / 1.02 / 1.17 | 1.00 / 1.28 / 1.06 / 1.55 | 1.00 / 3.8 / 2.1 / 2.6 |
| `fixed` | 1.00 / 1.03 / 1.49 / 2.1 | 1.00 / 1.28 / 3.0 / 3.5 | 1.00 / 3.9 / 5.9 / 6.3 |
| `exempt` | 2.1 / 2.6 / 2.0 / 2.2 | 2.9 / 5.6 / 3.4 / 3.8 | 3.0 / 8.6 / 5.5 / 5.7 |
| `flush` | 1.00 / 1.00 / 1.01 / 1.26 | 1.00 / 1.00 / 1.01 / 1.10 | 1.00 / 1.00 / 1.09 / 1.19 |
| `rule4` | 1.00 / 1.03 / 1.05 / 1.33 | 1.00 / 1.46 / 1.08 / 1.49 | 1.00 / 6.3 / 3.0 / 3.2 |
| `busy` | 1.00 / 1.03 / 1.02 / 1.09 | 1.00 / 1.27 / 1.06 / 1.27 | 1.00 / 3.4 / 1.94 / 2.4 |
| `age` | 1.00 / 1.03 / 1.02 / 1.09 | 1.00 / 1.28 / 1.04 / 1.26 | 1.00 / 3.8 / 2.0 / 2.2 |
| `renew` | 1.00 / 1.02 / 1.02 / 1.13 | 1.00 / 1.03 / 1.04 / 1.26 | 1.00 / 2.4 / 1.74 / 1.83 |

A link on the way fails. Milliseconds until the last router is final, the worst of 10:

| | tiered | dense | chain |
| --- | --- | --- | --- |
| `at-once` | 2 / 220 / 704 / 649 | 1 / 125 / 290 / 369 | 4 / 442 / 990 / 1153 |
| `interval` | 502 / 1034 / 1201 / 1375 | 1 / 568 / 242 / 743 | 503 / 2222 / 2375 / 2464 |
| **shipped** | 112 / 392 / 1189 / 1484 | 111 / 366 / 1080 / 1012 | 553 / 1134 / 2885 / 2879 |
| `fixed` | 112 / 391 / 779 / 919 | 111 / 366 / 575 / 515 | 553 / 1136 / 1839 / 1521 |
| `exempt` | 112 / 390 / 1123 / 1115 | 110 / 262 / 821 / 779 | 553 / 1134 / 2924 / 2948 |
| `flush` | 112 / 391 / 1077 / 1096 | 111 / 343 / 1075 / 1018 | 223 / 805 / 2547 / 3089 |
| `rule4` | 112 / 391 / 1118 / 1029 | 111 / 366 / 1063 / 1017 | 333 / 845 / 2760 / 2081 |
| `busy` | 133 / 566 / 1516 / 1173 | 151 / 385 / 1893 / 1193 | 594 / 1149 / 3981 / 3409 |
| `age` | 112 / 392 / 1602 / 1086 | 111 / 366 / 1052 / 1060 | 553 / 1134 / 4002 / 3560 |
| `renew` | 112 / 454 / 1213 / 1484 | 111 / 366 / 1034 / 962 | 553 / 1165 / 3689 / 3915 |

The same failure. Router-seconds for which packets were lost although a backup existed, on average:

| | tiered | dense | chain |
| --- | --- | --- | --- |
| `at-once` | 0.0 / 0.9 / 1.3 / 1.8 | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 / 2.0 / 2.9 / 1.8 |
| `interval` | 0.0 / 1.3 / 1.5 / 2.1 | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 / 2.3 / 2.5 / 3.2 |
| **shipped** | 0.7 / 2.5 / 5.8 / 4.2 | 0.0 / 0.1 / 0.2 / 0.1 | 1.0 / 6.5 / 10.7 / 14.4 |
| `fixed` | 0.7 / 2.5 / 3.4 / 3.8 | 0.0 / 0.1 / 0.1 / 0.1 | 1.0 / 6.5 / 11.3 / 7.9 |
| `exempt` | 0.1 / 1.1 / 1.9 / 2.7 | 0.0 / 0.0 / 0.0 / 0.0 | 0.0 / 1.7 / 1.4 / 2.5 |
| `flush` | 1.2 / 3.4 / 8.0 / 6.5 | 0.0 / 0.1 / 0.1 / 0.1 | 10.0 / 33.6 / 83.9 / 70.6 |
| `rule4` | 0.7 / 2.5 / 5.6 / 4.5 | 0.0 / 0.1 / 0.1 / 0.1 | 0.5 / 6.3 / 7.6 / 6.4 |
| `busy` | 0.7 / 2.5 / 5.6 / 4.6 | 0.0 / 0.1 / 0.1 / 0.1 | 0.8 / 7.0 / 12.9 / 14.2 |
| `age` | 0.7 / 2.5 / 5.5 / 5.3 | 0.0 / 0.1 / 0.2 / 0.1 | 1.0 / 6.5 / 10.9 / 12.1 |
| `renew` | 0.7 / 2.5 / 6.0 / 5.0 | 0.0 / 0.1 / 0.2 / 0.1 | 1.0 / 6.5 / 15.1 / 14.1 |

## On real daemons

[on_daemons.py](experiments/pacing/on_daemons.py) runs `kestrel-lab` with three withdrawals at the
edge, and then resets a member's sessions. The 32-core machine was badly overloaded by other work
(load average 130 to 700), and stalls of over 100 ms were common, so only large differences mean
anything. The shipped row was taken later, at the lower end of that load, and from a build that also
has huge pages and batch scheduling. The
lab's relay hides its delay from TCP, so these runs add the 40 ms to the measured round trip.

300 daemons and 5,000 prefixes, one run a cell. UPDATEs over the floor, in three withdrawals:

| | tiered | tiered, 20 ms | dense | dense, 20 ms | chain | chain, 20 ms |
| --- | --- | --- | --- | --- | --- | --- |
| `at-once` | 5.1-6.5 | 9.5-14.3 | 10.3-10.9 | 16.9-21.5 | 19.4-22.3 | 34.7-45.0 |
| `interval` | 2.5-2.9 | 2.5-3.6 | 3.2-3.3 | 5.3-6.6 | 3.2 | 5.0-13.4 |
| **shipped** | 1.0 | 1.2-2.6 | 1.0-2.2 | 3.7-6.2 | 1.0 | 9.2-10.6 |
| `fixed` | 1.0-1.9 | 1.0-3.8 | 1.0-2.6 | 4.2-9.8 | 1.0-2.5 | 10.5-17.2 |
| `fixed,exempt` | 1.6-2.4 | 2.8-6.6 | 5.1-6.6 | 11.3-13.6 | 5.0-8.2 | 17.8-23.0 |
| `fixed,flush` | 1.0 | 1.0 | 1.0-4.0 | 4.0-16.2 | 1.0-2.7 | 4.8-10.1 |
| `fixed,rule4` | 1.0 | 1.0-5.1 | 1.0-5.4 | 8.3-14.8 | 1.0-6.7 | 10.5-23.7 |
| `fixed,busy` | 1.0 | 1.4-4.7 | 1.1-3.5 | 6.0-9.3 | 1.0-3.5 | 7.7-12.4 |
| `fixed,age,steep` | 1.0 | 1.0-2.7 | 1.0-4.2 | 4.4-7.2 | 1.0-2.8 | 6.1-8.6 |

The largest carrier goes. Seconds to clean / *absent*: the time for which routes that came back were
missing, summed over routers, in seconds of a whole table:

| | tiered | tiered, 20 ms | dense | dense, 20 ms | chain | chain, 20 ms |
| --- | --- | --- | --- | --- | --- | --- |
| `at-once` | 0.3 / 0.38 | 0.5 / 0.45 | 0.4 / 0.01 | 1.3 / 0.13 | 0.5 / 0.00 | 3.7 / 0.08 |
| `interval` | 1.0 / 0.13 | 0.8 / 0.71 | 0.4 / 0.00 | 0.9 / 0.04 | 0.6 / 0.00 | 1.4 / 0.02 |
| **shipped** | 0.3 / 2.82 | 0.5 / 2.19 | 0.2 / 0.05 | 1.4 / 0.36 | 0.2 / 0.02 | 1.1 / 0.09 |
| `fixed` | 0.3 / 1.52 | 0.6 / 4.15 | 0.7 / 0.24 | 1.6 / 0.39 | 0.3 / 0.02 | 2.2 / 0.24 |
| `fixed,exempt` | 0.3 / 0.19 | 0.7 / 0.36 | 0.7 / 0.01 | 1.5 / 0.07 | 1.6 / 0.01 | 4.5 / 0.05 |
| `fixed,flush` | 0.6 / 2.31 | 0.6 / 3.44 | 0.2 / 0.05 | 1.4 / 0.38 | 5.1 / 1.00 | 0.5 / 0.03 |
| `fixed,rule4` | 0.3 / 2.23 | 0.6 / 3.60 | 0.3 / 0.13 | 3.4 / 0.57 | 1.2 / 0.06 | 1.0 / 0.12 |
| `fixed,busy` | 0.3 / 1.83 | 0.5 / 3.49 | 0.4 / 0.06 | 1.9 / 0.38 | 0.2 / 0.03 | 0.7 / 0.04 |
| `fixed,age,steep` | 0.4 / 2.40 | 0.6 / 3.52 | 0.8 / 0.08 | 0.7 / 0.20 | 0.8 / 0.02 | 0.8 / 0.04 |

Overload: 300 daemons and 100,000 prefixes on one core, tiered, three runs a cell.

| | member with 10%: clean, s | UPDATEs, thousands | absent | carrier: clean, s | UPDATEs, thousands | absent |
| --- | --- | --- | --- | --- | --- | --- |
| `at-once` | 3.8-6.3 | 820-988 | 4.0-10.8 | 1.4-2.5 | 197-205 | 2.8-5.4 |
| **shipped** | 0.8-0.9 | 36-71 | 0.7-2.5 | 1.3-1.6 | 196-215 | 11.1-15.6 |
| `fixed` | 2.8-6.5 | 336-576 | 5.3-14.8 | 1.9-2.1 | 209-212 | 5.5-5.9 |
| `fixed,busy` | 3.1-5.7 | 281-709 | 7.0-16.3 | 1.7-4.3 | 207-214 | 7.5-12.7 |
| `fixed,age,steep` | 2.6-5.2 | 285-656 | 5.7-16.9 | 1.5-1.8 | 191-199 | 5.8-11.9 |

The whole exchange (2,400 daemons, 900,000 prefixes, BFD and churn), single runs. Millions of
UPDATEs / seconds of repair:

| hold | member with 10% | largest carrier |
| --- | --- | --- |
| 2 x lag up to 600 ms, fixed at its start (on another machine) | 27.1 / 4.57 | |
| 2 x lag up to 600 ms, judged at its end | 11.8 / 2.30 | 12.9 / 1.59 |
| 8 x lag up to 1,000 ms, judged at its end | 5.1 / 1.22 | 9.9 / 2.13 |
| 16 x lag up to 1,500 ms, judged at its end | 7.7 / 1.32 | 9.9 / 2.99 |

## Why this one

- **The first guess was wrong under overload.** A hold fixed at its start reads the lag before the
  loss has caused any, and ends before the withdrawals arrive. Judging it at its end mattered more
  than any other variant. A longer hold helps when prefixes die and hurts when they only move, as
  after a carrier's cut; 8 x lag up to 900 ms sits between the two.
- **`at-once`, `interval` and `exempt`** lose far less reachability, but miss the floor by a factor
  of 1.6 or more even on a LAN. If reachability ever counts for more than UPDATEs, `exempt` is the one
  to take.
- **`flush`** alone stays near the floor on slow chains, but withdraws routes that still work: five to ten
  times the lost reachability there.
- **`rule4`** shortens repair on a LAN chain, costs UPDATEs on slow chains, and needs a time
  for each prefix.
- **`busy`, `age` and `renew`** each gain a little when overload is sudden. Under the Internet's
  constant churn `busy` would always run to its limit. `renew` lets a flapping route keep a stale one
  at the neighbors, unless each row counts its renewals, and gained nothing on the whole exchange.
  `age` is the best next step, but was not tried on the whole exchange.

The simulator found one fault in the first version: if a neighbor's export filter refused the backup,
that withdrawal waited for the hold as well. Filters now run on held routes, for withdrawals only.

## Forgetting the lag

The worst lag was remembered for 3 s, which made [the last holds of a repair](exchange.md#the-carriers-tail)
900 ms long on a mesh that was idle again. The carrier's cut on the whole exchange is from one to three
runs, and the rest is the simulator's UPDATEs over the floor with `--lag 100`:

| the lag is forgotten | carrier, s | tiered | dense | chain |
| --- | --- | --- | --- | --- |
| after 3 s | 2.77 | 1.02 | 1.06 | 2.1 |
| after 300 ms | 1.75 to 1.85 | 1.18 | 1.76 | 3.5 |
| after three prompt turns, 50 ms apart | 1.89, 2.39 | 1.01 | 1.03 | 2.05 |
| **the same, 25 ms apart** | 1.67, 1.73 | 1.01 | 1.02 | 1.62 |

The short memory was committed first, on the exchange's figures alone. It holds so few samples that one
lucky turn ends a hold. Looking often, and only while holding, is better on both counts.

[under-load.patch](experiments/pacing/under-load.patch) adds to 079c7a3 the variants that were tried
with it. Three cuts each, on a machine with some other work:

| | carrier, s | 10% member, s | its UPDATEs, millions |
| --- | --- | --- | --- |
| **8 x lag, up to 900 ms** | 1.75 to 1.85 | 1.48 to 1.58 | 4.5 to 9.5 |
| 24 x lag | 1.80 to 2.07 | 1.23 to 1.60 | 2.3 to 9.7 |
| 24 x lag, up to 1.5 s | 1.78 to 2.07 | 1.33 to 1.76 | 2.6 to 11.7 |
| 24 x lag, and a worse route starts a hold too | 1.76 to 2.06 | 1.36 to 1.39 | 3.0 to 4.9 |

None is better on both cuts, and all make a slightly late router wait longer.

## One hold after another

No hold is extended, but a new one could begin before a slow neighbor had heard the end of the last, so
a dead route could stay there for as long as its backups kept failing. A neighbor that is already out of
date when a hold begins now gets a withdrawal. With flapping sources, the oldest dead route fell from
3.6 s to 1.1 s. The mark is kept for a page, not a row, so that neighbor may briefly lose a few more routes.

## When a storm swamps the router

`flush` was rejected for withdrawing routes that still work. But a router that has heavy losses and runs
late cannot do everything, and promise 2 says what comes first. In the first design, after 1.5 s of that, it
withdrew every lost or replaced route at once, and held announcements until the losses stopped, it ran on
time, or 5 s had passed.

The partition of 2,400 daemons, each pair side by side on one machine, the first beside other work too:

| | cores | last dead route leaves a neighbor, s | million UPDATEs |
| --- | --- | --- | --- |
| ordinary holds | 14 | 17.9 | 58 |
| long holds with a withdrawal, for lost routes only | 14 | 16.0 | 45 |
| ordinary holds | 15 | 15.7 | 59 |
| **for replaced and new routes too** | 15 | 14.3 | 42 |

Longer holds alone (40 x lag up to 4 s, on 22 cores) gave 12.4 s against 13.4, but could keep a dead route
past the deadline by themselves. Entering the state after 0.7 s added UPDATEs to a large carrier's cut (31
million against 24).

The first version had three faults, all found by reading. An ordinary hold could queue behind a long one.
A change that neighbors cannot see began a long hold without the withdrawal. And lateness was read from
the hold's length, so one distant neighbor made an idle router count as late.

## When a storm ends

That design still broke promise 2 on small machines. Counters in every daemon showed why: announcements
went on at nearly their full rate through the storm. A router that holds its announcements sleeps, the
scheduler wakes a sleeper promptly even on a saturated host, and so the router concluded that the storm was
over. **Lag can tell that a storm has begun, but not that it has ended.** The same reading had hidden the
failure: the lab's search is slow on a starved machine, so these figures come from counting, in the daemons,
each dead route as it leaves a neighbor.

[one-gate.patch](experiments/pacing/one-gate.patch) adds to 179b588 the counters and the variants below, as
one gate on all of a router's output. The partition on 14 cores, without churn, single runs:

| announcements wait | 99% of dead routes gone, s | million UPDATEs | clean, s |
| --- | --- | --- | --- |
| as in the first design | 17.5 | 45 | 18.7 |
| while the router runs late | 16.8 | 36 | 18.1 |
| and so do withdrawals that are not for its own lost sessions | 16.7 | 62 | 21.5 |
| those too, late or not | 9.1 | 93 | 83 |
| **from when it runs late until 2 s after the last heavy loss** | 13.0 | 30 | 19.2 |
| or until 300 ms without lag or loss | 14.0 | 32 | 16.1 |

The fourth row shows what strict priority could give, and why it cannot be had: each router in a chain adds
its own wait. The fifth worked, but a fixed 2 s would nearly double the repair after a carrier's cut, where
backups are alive. So the question became how a router can tell the two apart. On 26 small machines, with
churn, one partition a figure:

| the wait after the last heavy loss | last dead route leaves a neighbor, s | cost to a carrier's cut with BFD |
| --- | --- | --- |
| the first design | 16.4 | |
| a hold, and a quarter of the storm's length | 14.3, 16.4 | 0.2 s |
| a hold, and half of it | 14.0, 15.3 | 0.6 s |
| 2 s for all | 12.7 | not run |
| 2 s at routers whose sessions to two networks fell silent | 16.6 | not run |
| the same, and a quarter of the length at the others | 13.3 | not run |
| **2 s while an eighth of the table is gone; otherwise a hold** | 13.1, 13.4, 13.9, 17.5 | none seen |

When prefixes vanish, waiting is nearly free, and every router can see them vanish. When they only move, the
table fills again as the backups come, and the wait ends by itself. The 17.5 s was on one slow machine, whose
withdrawals alone took until after 14 s. Entering the state at once, and not after 1.5 s, also about halves the
UPDATEs after the cut of a member with 10% of the table.

On 14 cores with churn the rule still misses: the last dead route went after 17.8 s, and after 14.4 s when one
change could wait 8 s and not 5. Few routers on the small machines are swamped early enough for that limit to
matter, so it stayed at 5 s.

The shipped form keeps holds by row and has no gate. A gate cannot tell a stale route from one that is only
being sent again, and would withdraw a whole table from a neighbor that had asked for a refresh.

What else failed:

- **Raising the daemon's priority** while it owed withdrawals, in five runs: 16.1 to 19.1 s. It starved the
  routers that had yet to notice their own losses.
- **Turns of 2 ms** while swamped: no gain on 14 cores or on the machines.
- **Withdrawing only what the router's own lost sessions had carried** saved about a tenth of the withdrawals, but left
  dead routes that had come through a colleague for as long as the storm lasted.
- **The first version of the rule** took one pause for a busy host, and an idle router withheld routes for 2 s.
  The simulator found it, in one seed of 2,000. The long wait now needs three late turns.

A wrong guess cost the most time: that most of the work was path exploration. It is not. The partition needs
some 110 million withdrawals of a row and 45 million announcements at the least, so pacing can reorder the work but
hardly shrink it. Another was that sessions expire over 3 s. Under churn the busy ones all expire in the same half second.
