# Asking before announcing a backup

## The problem

A timer guessed when a backup was safe ([pacing](pacing.md)). With 1,000 daemons on small machines, a dead member took 16 to 23 s to leave
a dense mesh or a chain, with up to 24 times the messages of its return. A simulation of ten rules favored *ask and blame*.

**Shipped:** that rule, simplified. [The manual](../docs/output.md#the-hold-on-loss) has it.

## Where it differs from the simulated rule, and why

| simulated | built | why |
| --- | --- | --- |
| a blame for each row | one for the router, and for each catalog whether its latest changes bear it | with two networks blamed no backup is spared anyway, so only one name ever counts |
| four bits for each neighbor and row | one set of open questions for each neighbor and catalog, outside the table | rows stay as small as they were, and a question cannot touch a delivery bit |
| an *unsure* flag for internal neighbors | none: they get the backup if it avoids the blame, and otherwise a withdrawal | one flag and one state fewer. Its gain was not measured |
| ask at once | ask after 40 ms | most dead backups are withdrawn by then. Not measured alone |
| treat the silent source as another make | a prompt router stops asking anyone for 5 s; a late one goes on | in a cycle of providers the waits added up to 2.05 s. On a crowded host 500,000 rows timed out in one partition, and their sources were honest |
| give up after 20 s | give up after 0.9 s plus a time for each hop, and 1.7 s at most | see below |
| a hold restarts with each loss | it never restarts; the timer doubles from the first loss | with restarts `Flapping.NeverLeavesADeadRouteAtASlowNeighborForLong` failed, at 1.8 s against 1.6 |

Marking an asker as dirty, and answering with the route itself, would have needed no ANSWER and no state. It was not built: a refresh
in the middle of a question could then get the wrong reply, and each answer would cost a head.

## What it gains

Single runs on 8 cores, with catalogs in both builds. Cells are seconds until clean, and processor seconds until then.
The builds with asking are of several commits from 6283be6 on; such machines vary by 15%.

| 300 daemons, 100,000 prefixes, silent cuts | timer | asking |
| --- | --- | --- |
| dense: the member with 10%; the carrier | 0.58; 0.57 | 0.46; 0.40 |
| chain: the same | 0.59; 0.83 | 0.43; 0.36 |
| dense; chain: a partition | 0.84; 0.85 | 1.09; 0.91 |
| dense; chain: UPDATEs when the carrier returns | 138,000; 38,000 | 371,000; 102,000 |

Detection is 0.32 to 0.40 s of each cut. So the repair falls from 0.18 to 0.47 s to 0.01 to 0.08 s, which is what blame buys: no hop waits.

| the realistic table, `--reset` | 5153fae | catalogs, timer | catalogs, asking |
| --- | --- | --- | --- |
| 400 dense: the member with 10% | 3.98 s, 31 | 0.98 s, 8.0 | 0.76 to 0.83 s, 6.0 to 6.9 |
| 400 as a chain: the same | 2.28 s, 18 | 2.44 s, 18 | 0.86 to 1.17 s, 6.3 to 9.3 |
| 400 dense: a partition | 10.5 s, 79 | 6.1 s, 46 | 6.2 to 6.8 s, 47 to 51 |
| 400 as a chain: a partition | 5.8 s, 44 | 8.8 s, 66 | 8.9 to 12.3 s, 68 to 93 |
| 600 tiered: a partition | 4.1 s, 30 | 5.3 to 5.6 s, 40 to 42 | 5.1 to 7.2 s, 38 to 54 |

The chain's rows with catalogs had [a fault in naming](catalogs.md#wrong-guesses) that spelled out many routes; without it the partition took 6.6 s and 48.
Asking and blame were not measured apart.

## On small machines

1,000 daemons on 12 machines of 2 cores, the realistic table. Seconds until clean, one run each; the chain is one scenario throughout.

| | cold start | carrier | member with 10% | partition | heal | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| chain, 5153fae | 53.0 | 5.8 | 17.6 | 27.6 | 32.4 | failed promise 3 in the lab's window of 36 s |
| chain, before the fix in naming (2 runs) | 59, 84 | 4.9, 17.9 | 9.0, 10.6 | 88, 94 | 67, 74 | promises 2 and 3 broken |
| chain, 3280589 | 24.6 | 2.4 | 7.4 | 44.8 | | failed promise 3 in a window of 18 s |
| chain, [a patience of 8 s](experiments/long-patience.patch) | 29.0 | 3.1 | 7.6 | 21.5 | 15.4 | the same, in 22 s |
| chain, 6ad3b2b | 27.1 | 3.0 | 10.2 | 24.2 | 15.5 | passed, with 44 s |
| tiered, near 53e6bbe | 18.8 | 1.8 | 1.4 | 5.6 | 6.8 | passed |
| tiered, 6ad3b2b, another seed | 19.9 | 1.5 | 1.4 | 6.6 | 5.6 | passed |
| dense, near 53e6bbe | 37.6 | 7.7 to 8.1 on 11 machines | 10.8 on 9 | | | failed: a lab overran its check |
| dense, 6ad3b2b | 39.4 | 6.5 to 7.2 on 11 machines | | | | failed: labs overran, with 16 resets and 167 false suspicions |
| targets | 15 tiered, else 25 | 1.5 tiered, 3 chain, 2.5 dense | the same | 2.5 tiered, else 5 | 5 tiered | |

The member with 10% is at the chain's far end, and its twins fall back along 50 hops; that cut takes 60 to 90 processor seconds of the 24 cores.
In the dense runs the one machine that was looked at spent half a core on its tunnel. What else overloaded them was not traced.

**The longer patience** gave the best partitions: on 8 cores 3.2 s against 6.6 for a chain of 400, and 4.0 to 4.3 s against 4.3 to 4.8 when tiered.
It is not shipped, because it breaks the 2 s that the monitor allows an idle router, and a mute router would cost 8 s.
The next thing to try is an answer that says "still waiting", so that only silence runs out.

## Where real daemons differed from the simulator

- **A partition gains nothing.** The simulator had no second origins. Here 18,000 such prefixes are a row each, and every question and answer visits
  them. That took 11 of 53 processor seconds at first, about what the spared exploration had cost.
- **A return sends more.** A route that comes after a loss without a backup is no longer held, and the timer had gathered those.

## What failed

- **Patience of up to 6 s.** The simulator's monitor allows an idle router 2 s to announce, and a storm broke that. The limit became 1.7 s and the test stayed.
- **Blame on every announcement while it was fresh.** Under churn, routers whose memory had run out would hear it again from others, for ever. It now goes only with the changes that it caused.
- **A question about a route that then moved to one that looks the same** was forgotten, as the asker was owed no update. Cuts took 1.0 to 1.1 s in 3 of 7 runs
  before that was fixed, and 0.39 to 0.54 s in all 6 after.
- **Taking every ANNOUNCE for an answer** walked all of a catalog's twins again: 4 of 75 processor seconds in a heal. Now only where a question is open.

## Missed

With routers that never answer, a cut should be at most 1.5 s slower than without asking. In the simulator, with 24 members, it is up to 2.05 s slower when one
in four is mute, and 3.3 s when all are: each router's patience starts when its own hold does. Liars cost at most 0.45 s.
A flag for "I gave up", which sends those behind to the timer, would bound it. It was not built, since an honest but slow chain would raise it too, and then explore as before.
