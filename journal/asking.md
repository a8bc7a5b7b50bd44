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
| give up after 20 s, and treat that source as another make | the source says WAIT; silence starts the timer | [see below](#wait-when-to-give-up) |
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
These two tables are of the rule before WAIT.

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
It is not shipped, because a mute router would cost 8 s. The patch applies to 7794685.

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

## WAIT: when to give up

At 7794685 a question ran out after 0.9 s plus a time for each hop, and 1.7 s at most; a prompt router then used the timer for 5 s. That was too soon on a
crowded host and too late for a mute router. The figures here come from a build with [a patch](experiments/asking-trials.patch) that traces holds and
lets a daemon be mute, lie, or do without asking or blame. The machine was shared, at a load of 80 to 750 on 24 cores, so **seconds are rough**;
processor seconds and UPDATEs vary less. Each cell is one run.

**What the last router waited for.** In the partition of a chain of 400 with the realistic table, 94,000 rows gave up at prompt routers and 23,000 at late ones,
within 3 s of the first question. Each announced a backup that might be dead. The last 2 s of the repair were nearly all timers, at the routers that had stopped asking.

| that partition | s | processor s | million UPDATEs | load |
| --- | --- | --- | --- | --- |
| 7794685 (2 runs) | 8.7, 6.4 | 39, 36 | 4.9, 4.4 | 223, 83 |
| WAIT, 0.3 s to reply, 4 s at most (2 runs) | 4.3, 7.1 | 23, 30 | 2.5, 3.5 | 119, 266 |
| 0.3 s; 8 s | 7.5 | 25 | 2.5 | 168 |
| 1.5 s; 4 s | 3.2 | 21 | 2.3 | 161 |
| 1.5 s; 8 s | 3.4 | 20 | 2.2 | 135 |
| 0.3 s; 5 s, but 1.7 s after last running late | 7.2 | 23 | 2.6 | 174 |
| 0.6 s; the same | 12.2 | 33 | 3.4 | 307 |
| shipped, on about two cores' worth | 22.7, and a starved hub broke promise 2 | 50 | 4.4 | over 250 |

Until the last row, a router that held its own backup sent no WAIT to one who asked about the old route, and so looked mute.

| choice | why |
| --- | --- |
| WAIT carries a time, which those behind repeat and do not add to | a bare "still waiting" would go round a cycle of providers until the limit |
| 0.3 s to reply | 1.5 s is about a tenth cheaper on a crowded host, where a starved source looks mute. But those waits add up for mute routers, and 0.3 s only just meets that target |
| only a router's own lateness lifts the limit of 1.7 s | WAIT may be a lie. On a crowded host nearly every router runs late that often, so little is lost. Disbelieving a source that had reached the limit was dropped unmeasured: honest ones reach it too |
| a neighbor's deadline ends the hold | with a short hold time, 5 s would outlast it, and cost a withdrawal |

## Routers that misbehave

A cut should be at most 1.5 s slower than without asking. In the simulator (`liars_test.cpp`), these are the worst of 60 repairs, in seconds over plain BGP:

| routers | 6ad3b2b | with WAIT |
| --- | --- | --- |
| all honest, half the meshes with a cycle of providers | 1.10 | 0.59 |
| one in four lies; all do | 0.81; 0.56 | 0.40; 0.28 |
| one in four is mute; all are | **2.05; 3.30** | 0.90; 1.35 |
| one in four says WAIT for ever; all do | | **2.04; 4.58** |

On running daemons, 300 with 100,000 prefixes, against 102b5ac, the commit before asking. Cells are the seconds for a small member, the carrier, the member with 10% and a partition.
They are of the trial builds above, before that last change.

| | 102b5ac | with WAIT | load |
| --- | --- | --- | --- |
| chain, all mute (7794685: 3.8, 6.9, 2.5, 2.6) | 0.9, 1.1, 0.7, 0.7 | 2.3, 1.9, 1.1, 1.8 | 135 to 156 |
| dense, all mute (7794685: 1.9, 1.4, 2.1, 3.2) | 0.7, 0.6, 0.7, 1.2 | 1.3, 0.9, 1.0, 2.4 | 173 to 242 |
| chain, all honest | 7.7, 2.5, 6.7, 4.5 | 1.2, 0.9, 1.6, 2.4 | 505; 369 |
| chain, 25% mute | the same | 1.6, **8.8, 14.5, 6.2** | 505; 751 |
| dense, 25% mute | as for all mute | 1.1, 0.8, 1.8, **3.0** | 242; 426 |
| chain, five cycles of providers | 2.4, 1.4, 10.2, 6.8 | 3.3, 1.2, 4.0, 8.2 | 450; 353 |
| dense, 2% paused for 2 s | 1.4, 1.8, 1.3, 3.5 | 1.5, 1.0, 0.7, 2.7 | 462; 294 |

All those kept every promise. A dense mesh with 25% BIRD, at a load of 300 and more, had not finished its cold start after 36 minutes.

With the shipped rule, at a load of 150 to 250:

| | seconds | thousand UPDATEs |
| --- | --- | --- |
| chain, 102b5ac | 1.6, 3.5, 2.0, 5.8 | 62, 29, 111, 678 |
| chain, 25% mute | 1.2, 0.9, 1.3, 1.5 | 51, 22, 82, 339 |
| chain, blame alone, with the timer | 1.0, 2.1, 1.3, 2.0 | 61, 27, 78, 460 |
| chain, asking alone | 0.9, 0.9, 0.6, 0.8 | 46, 23, 67, 245 |
| tiered, 102b5ac | 0.6, 0.7, 0.6, 9.0 | 17, 84, 46, 284 |
| tiered, 25% mute | 0.8, 0.9, 1.6, 7.1 | 17, 67, 50, 259 |
| tiered, 25% answer and blame falsely | 0.5, 0.6, 0.7, 8.3 | 17, 70, 48, 249 |

So in a chain most of the gain is asking's. The tiered partition was slow in every build, and was not traced.

**The floor.** A member with 10% that sells no transit is cut, without churn or second origins. Sets announced, withdrawn, asked for or answered, over one withdrawal
on each session that carried them, come to 1.12 when tiered, 1.20 when dense and 1.09 as a chain; the target is 1.5. WAIT has no set and is not counted.
On a starved host the chain still explores: 2.6 at a load of 630, and 10.6 at 1,500. Dense gave 1.15 at 690.

**Not measured on running daemons:** other makes, routers that say WAIT for ever, liars but when tiered, cycles but in a chain, pauses but when dense,
what asking and blame gain alone but in a chain, and what the last router of a dense mesh waits for.
