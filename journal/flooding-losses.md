# Flooding lost links

## The problem

On a starved host, or a virtual machine that loses time to its hypervisor, BFD rests at one packet a second, and a cut then takes 2.3 to 3.0 s to notice. A member's cut is over only when its last link has been noticed.
Among 2,400 daemons on 100 machines, five cuts in eight waited for such a link, while other routers had known for two seconds.

## The design

A router that loses a link floods a LOSS record, and each router probes its resting links. [The manual](../docs/links.md#when-another-link-is-lost) has the rules. An earlier prototype flooded BLAME itself, and shortened the wait on every resting link.
The alternatives in this table were reasoned about, and not built again.

| choice | why not the other |
| --- | --- |
| a record of its own, which vouches for nothing | Both ends of a cut link blame each other. If BLAME were flooded, every router would see several culprits, so it would trust no backup and skip its stays. A false blame would also reach every hold in the mesh |
| only *related* links get the short wait | BFD rests because its host stalls. If one loss put every resting link to a test of 0.16 s, each false suspicion would cause more |
| the record names the reporter too | With the lost AS alone, the prototype still took 2.0 to 2.4 s, as the dead member's own routers were never told to look |
| a related link must have been silent already, waits 0.33 s, and is not reported again | A stall that a link at full speed would survive must not pass for a cut, and a chain of false losses must have no second step |
| a loss beyond the rate is dropped, and not queued | A queue would keep a partition's thousands of reports going round long after it. The ones that passed have made every router probe |
| an identity and a hop count, and no lifetime | Time spent in a socket cannot be taken off a lifetime |

A session carries at most three records at once and then one a second, which is the rate of hasty keepalives. That holds at any size, since each router enforces it by itself. The records share a write with the routes of their round.

**A wrong guess.** The test for "silent already" first compared TCP's silence with the time waited, at every look. The wait is counted a look late, so any link passed. It is now made once, when the report arrives.

**A second wrong guess.** "Silent already" protects little, since a quiet session is silent between its keepalives. So losses that never end, whether false or from a flapping link, kept a resting link under the short wait.
A single-homed customer's resting link was stalled 16 times, while another neighbor reported its AS as lost ten times a second. The cells are suspicions at the provider, in one run each.

| stall | no reports | reports | reports, with the limit |
| --- | --- | --- | --- |
| 0.2 s | 0 | 0 | 0 |
| 0.5 s | 0 | 2, and a withdrawal | 0 |
| 1 s | 0 | 6, and a withdrawal | 1 |

A link now gets the short wait at most three times at once, and then once in 20 s. Losses of its neighbor's AS and losses that our own AS reports are counted apart. Beyond the limit it is still probed.
That makes the risk a twentieth, and not zero. Withdrawing only after BFD's own alarm would remove it, but also most of the gain, since a member's cut ends with withdrawals.
The limit has a price where cuts follow each other closely. Of eight in a row, among 60 routers of which a third rested, seven took 0.54 to 0.65 s and one 1.9 s. With e0211dd8 each took 1.7 s or more.

## What it gains

100 routers with 50,000 prefixes, `--link-delay 10`, and a carrier's cut, with seeds 1 to 6. A tenth of the routers were shown a `/proc/stat` with much stolen time, so their BFD rested.
No route was outside a catalog, so this is the flood's gain alone. The prototype took 0.38 to 0.46 s, with its shorter wait.

| seconds until clean | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| e0211dd8 | 2.79 | 2.65 | 2.71 | 2.44 | 2.38 | 2.82 |
| now | 0.63 | 0.61 | 0.63 | 0.66 | 0.60 | 0.60 |

Half of those routers then rested, on links of 20 ms each way that lost 1% of their packets, while eight links failed in turn. No working link was suspected in that one run of 40 s.

## A crowded mesh

400 daemons on four cores of a busy machine, with the realistic table and churn. Cells are seconds, with the daemons' processor seconds in brackets. No run suspected a working link or reset a session.

| 900,000 prefixes | runs | cold start | a carrier's cut | a partition |
| --- | --- | --- | --- | --- |
| e0211dd8's code | 4 | 13.6–13.9 (52–53) | 1.29–1.45 (4.8–5.5) | 2.1–2.7 (7.5–9.8) |
| with [questions about all routes](asking-about-loose-routes.md) | 1 | 15.3 (58) | 1.48 (5.3) | 2.9 (10.3) |
| and the flood | 1 | 14.8 (57) | 1.46 (5.5) | 2.9 (10.7) |
| and [the rule for blips](blips.md) | 3 | 14.8–15.6 (56–59) | 1.31–1.66 (4.9–6.4) | 2.6–2.7 (9.3–9.6) |

The new builds look about 8% slower, even in the cold start, which loses no link. So that was repeated with 200 daemons, in six pairs. The new build took 22.2 to 30.7 processor seconds, and the old 21.5 to 26.8. The new one was slower in four pairs.
Page faults and context switches were no more, and a profile put the difference in code that had not changed.

It was noise. Two meshes of 200 daemons were then run at the same time on the same cores, so that both met the same load. Cells are the daemons' processor seconds.

| | e0211dd8's code | with all three steps |
| --- | --- | --- |
| a cold start, four pairs | 34.3, 28.0, 29.6, 29.5 | 34.3, 27.9, 31.0, 29.5 |
| with a carrier's cut and a partition, two pairs | 26.8, 27.0 | 26.6, 27.3 |

| 300,000 prefixes, and a third of the routers rest | runs | a carrier's cut | a partition |
| --- | --- | --- | --- |
| e0211dd8 | 2 | 2.62, 2.66 | 2.87, 2.75 |
| now | 2 | 1.01, 1.16 | 2.71, 2.93 |

## What is left

- A partition gains nothing. Three reports name few of its ASes, so most of its resting links wait for BFD.
- A member that is cut off behind resting links alone hears no report.
- A neighbor that keeps sending false losses uses up the rate, and real ones then help no more than before.
- A resting link that stalls for over a third of a second, just as a related loss is reported, is still taken for cut.
- Nothing was run on many machines, or with more than 400 daemons.
