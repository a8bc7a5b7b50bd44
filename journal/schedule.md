# One schedule, by deadlines

## The problem

At 10b4496 the output stage met a shortage of time with storms, flushes and head starts. All three withdrew
routes that had a backup: 451,046 when a provider flapped, and 872,715 on a tenth of a core. They existed because
a cut was noticed after 9 s, which left promise 2 only 5. [Suspect links](suspect-links.md) leave it 13.

**Shipped:** [docs/output.md](../docs/output.md). A lost route is replaced after its hold, and a row that a neighbor
still holds carries the second by which that must end. Both counts above are now 0.

## Where the deadline lives

Weighed on paper, and [since changed](deadlines.md):

| | why not, or why |
| --- | --- |
| one for each neighbor | it cannot tell a dead route from one that is only being sent again, so a refresh over a slow link would withdraw a table |
| one for each page | under churn some row of a page is always stale, so it never clears and takes fresh changes along |
| **one for each row**, 6 bits of its head | it clears on delivery, so rows merge again. The table is searched only if output is still pending at the earliest one |

Earliest-first is approximate: a worklist covers all that was pending when it was made, and the next takes the rest.
It also conflicts with the wish that an unrelated change leave within 20 ms, so events of up to 16 rows go ahead of each round.

## What went wrong

- **Deleting the rule against chained holds** let a dead route stay at a slow neighbor for 1.7 s, where an old test allows
  1.6. The old cure was a withdrawal, which is what a flapping provider's customers suffered from. The new one is that a row
  with a deadline gets no second hold.
- **A lost route.** After a last resort the row was owed as a new route, but was marked only among the replacements, and
  was never announced again. Before, only held rows were withdrawn like that, and the hold's end scheduled them. The simulator
  missed it, since it never starves a router; the lab found it on a machine with a load of 600.
- **The overdue mark was for a page,** so one row's deadline took its neighbors' along. The history check found that.
- **A passed deadline stayed** while one stalled reader held the route, so the next change cost the healthy neighbors a last resort.

## The hold without storms

Storms had also kept standard BGP from exploring when a large member is cut. Without them that cut took more processor time
than at 10b4496. A holding router sleeps and is woken promptly, so its own lag says little about how busy the hubs are.

600 daemons, the realistic table, 8 cores, `--plain`, the reset of the member with 10%. Each row is one run on another
machine, and such machines differ by up to 1.5 times, so trust the UPDATEs more than the seconds.

| | million UPDATEs | CPU s | the carrier's CPU s | its harm |
| --- | --- | --- | --- | --- |
| 10b4496 | 5.0 | 22 | 41 | |
| the hold as it was, no storms | 16, 29, 32 | 23, 36, 42 | 29, 29, 32 | 51, 55, 59 |
| replacements wait for input too | 17 | 22 | 31 | 56 |
| that, and holds may follow each other | 28 | 42 | 28 | 47 |
| those, and the hold runs from the last heavy loss | 13 | 19 | 33 | 63 |
| the first two, and at least 300 ms | 6.5 | 14 | 28 | 53 |
| **1 µs for each byte of withdrawals read** | 6.3 | 15 | 34 | 60 |
| 2 µs | 5.5 | 21 | 39 | 83 |
| 1 µs, and replacements wait for input | 6.2 | 16 | 33 | 64 |
| 0.5 µs, and they wait | 15 | 23 | 30 | 58 |

[withdrawal-volume.patch](experiments/pacing/withdrawal-volume.patch) adds the last four to 896daeb. The bytes won over a fixed
300 ms because they cost a lone change nothing, nor a router that loses its own session. They also scale by themselves with route
groups, whose withdrawals are a twentieth the size.

### A partition on the real table

That was not enough where every set has its own path. Among 600 daemons on 8 cores, a partition then **broke promise 2**, which
10b4496 keeps. Deleting the storm's wait along with its withdrawals had been a mistake. One run a row, `--plain`:

| | million UPDATEs | CPU s | clean, s | last resorts | promise 2 |
| --- | --- | --- | --- | --- | --- |
| 10b4496, with BFD | 18 | 55 | 9.2 | | held |
| the hold by bytes (three runs) | 35 to 39 | 127 to 164 | 17 to 22 | 0.5 to 3.8 million | broken |
| the same, up to 2 s; up to 3 s | 31; 34 | 113; 144 | 15; 19 | 0.4; 1.5 million | broken |
| **0.2 ms a lost path on a late router, until 2 s after the losses** | 16 | 72 | 10.0 | 0 | held |
| and replaced routes are held too | 15 | 70 | 10.2 | 0 | held |
| and holds may follow each other | 15 | 60 | 9.2 | 0 | held |
| and beaten routes are held | 15 | 61 | 9.2 | 0 | held |
| as two rows up, but until 1 s after (a slow machine) | 15 | 92 | 12.9 | 141,384 | held |

[lost-paths.patch](experiments/pacing/lost-paths.patch) has the variants. The simplest got all of the gain in UPDATEs, and withdraws
nothing. Labelled rows do not count, since many share a message, so the realistic table's cuts do not wait. The shipped form also counts
the bytes, and ends a second before the next deadline. Two old tests showed what else it needed: steady small losses must not keep it going, and
the loss of our own session, for which promise 2 may leave only 5 s, does not count.

## Shorter holds for route groups

The prototype suggested 20 ms. In the simulator a chain of 12 then sent 260 messages where the floor is 121. On the
same 600 daemons, with groups:

| hold | carrier: clean, s | harm | 10% member: rows changed in a daemon | CPU s |
| --- | --- | --- | --- | --- |
| none | 1.12 | 15 | 14,416 | 8.9 |
| 20 ms, no lag term | 1.15 | 17 | 13,137 | 6.9 |
| 100 ms, 2 x lag | 1.12 | 17 | 3,220 | 2.8 |
| **100 ms, 8 x lag** | 1.18 | 19 | 3,342 | 2.9 |
| 300 ms | 1.53 | 26 | 3,108 | 4.0 |

The guess that holds would be most of a repair was wrong. The cores are busy from the first withdrawal to the last
announcement, so a shorter hold only adds exploring. For the same reason the harm hardly moves. There is one hold for all sessions.

## Left

A silent cut is noticed 0.2 to 0.5 s later at one neighbor of the victim than at another. The mesh may meanwhile move to a
path that is dead too, and no hold that a router can justify covers that. It is why a large member's cut takes 3.5 to 8 CPU s
where its reset takes 2.9.
