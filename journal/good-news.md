# Good news that hunts

## The problem

A withdrawal of one prefix cost exactly one record on each session that had carried it. Announcing it again cost 1.3 to 3.5 times as many among 300 daemons
on one machine, and 2.4 (tiered) to 12 times (chain) among 1,000 on small machines. The route spreads along every path at once. Where a worse path is quicker,
a router passes that on, and then the better one. Half of the churn is such announcements, and churn takes a fifth to a quarter of a crowded host.

## What was chosen

A catalog says where its entries normally go. If more of it is installed by a better route, whose source has yet to offer the new entries, they get the hold's timer
(`Holds::is_early`). The better route ends the hold, so the final route never waits. If it does not come, as when that neighbor filters the entry, the cost is one timer of 0.1 s or more.

Records for one prefix that is announced again, among 300 daemons on 4 cores, for three prefixes (`--cut prefix --rounds 3 --seed 5`):

| shape | the floor | before | after | seconds until clean, before | after |
| --- | --- | --- | --- | --- | --- |
| tiered | 523; 568; 538 | 689; 817; 906 | 523; 568; 538 | 0.04 to 0.09 | 0.02 to 0.03 |
| chain | 662; 661; 670 | 2,219; 2,301; 2,279 | 662; 661; 670 | 0.08 to 0.12 | 0.03 to 0.04 |
| dense | 1,692; 1,608; 1,752 | 3,398; 2,610; 3,474 | 1,692; 1,608; 1,752 | 0.10 to 0.20 | 0.06 to 0.09 |

So all nine are at the floor. The times are from a busy machine. A timer wakes its router, and on a late host every 25 ms, so the pacer now
drops a lone hold that the next change has ended. That was not measured apart.

## What failed

All runs had 300 daemons in 100 members on 4 cores, with churn, and a tenth of the prefixes with two origins. Each is one run, and repeats differ by up to 1.5 times in a return.

**The same wait for a twin that moves to its other catalog.** It took 5 to 8% off the records of a member's cut (157,000 and 200,000 to 150,000 and 184,000), and nothing that could be
seen off the time. But a neighbor may prefer the twin's other origin for good, and then every hop of the carrier's repair could wait for a timer. It was left out.

**Remembering the route that a whole catalog had before it was lost** ([the patch](experiments/former-routes.patch)), so that a return or a heal waits for that neighbor.

| thousands of records | without | not while a blame is fresh | from 5 s after the loss |
| --- | --- | --- | --- |
| tiered: the carrier returns; a heal | 300; 603 | 354; 583 | 301; 589 |
| chain: the same | 154; 854 | 137; 1,699 | 100; 985 |

A guess at the reason: links return up to two seconds apart, which is longer than the timer, so each still starts a wave of its own.
