# What the fixes after c543695c cost

2,400 daemons with 900,000 prefixes ran on 32 cores, three times with each commit in turn. The figures include [the change of core](which-core.md), so they do not show what the fixes cost by themselves.

| seconds until clean | c543695c | the fixes that led to 6ccd5251 |
| --- | --- | --- |
| cold start | 20.4 | 16.4 |
| worst cut | 3.79 | 1.05 |
| partition | 12.45 | 2.71 |
| heal | 8.49 | 3.87 |

The newer code kept promises 1 to 4 in all three runs. The single runs' figures were not kept.

## At 1700af03

The command is that of [the benchmarks](figures-before-2545a932.md#many-daemons). Both commits kept promises 1 to 4 in all three runs. No daemon is restarted in it, so it does not try promise 5.

| each run | c543695c | 1700af03 |
| --- | --- | --- |
| cold start, seconds | 30.00, 21.58, 19.02 | 15.63, 16.08, 16.04 |
| the carrier's cut | 4.39, 3.29, 4.49 | 1.03, 1.03, 1.02 |
| partition | 13.06, 12.61, 13.12 | 2.45, 2.47, 2.81 |
| heal | 7.89, 7.90, 7.84 | 4.53, 4.74, 5.23 |
| processor seconds | 1,960, 1,668, 1,599 | 1,116, 1,105, 1,108 |
| peak memory, GiB | 46.4 | 47.3 |

The heal is about a second slower than at 6ccd5251. Those two did not run in turn, and the cause was not traced.

## At 8ef5d421

This is the same mesh, in turn with 0b9a948f, which has the daemon of 1700af03. Promises 1 to 4 held in all six runs, and no session was reset.

| each run | 0b9a948f | 8ef5d421 |
| --- | --- | --- |
| cold start, seconds | 22.46, 15.45, 14.80 | 15.57, 15.04, 14.69 |
| a small member's cut | 0.55, 0.55, 0.58 | 0.67, 0.67, 0.67 |
| the carrier's cut | 1.44, 1.02, 1.02 | 1.27, 1.26, 1.14 |
| a large member's cut | 1.83, 0.72, 0.77 | 0.78, 0.77, 0.82 |
| partition | 2.70, 2.35, 2.60 | **4.65, 4.58, 4.52** |
| its processor seconds | 71, 66, 72 | 130, 127, 125 |
| heal | 4.44, 3.95, 4.72 | 5.21, 4.46, 5.00 |
| peak memory, GiB | 47.4, 47.4, 47.2 | 47.3, 47.3, 47.3 |

**A partition takes 1.8 times as long.** It is detected sooner, but its repair takes 3.1 to 3.3 s in place of 0.5 to 0.7, with about as many updates.

The cause is [giving way](giving-way.md). At c23de1e3 we switched it off by raising its threshold, and ran both in turn. Promises 1 to 4 held in all six runs.

| each run | c23de1e3 | without giving way |
| --- | --- | --- |
| cold start, seconds | 24.16, 17.04, 15.80 | 17.19, 16.15, 15.78 |
| the carrier's cut | 2.12, 1.30, 1.28 | 1.52, 1.07, 1.09 |
| partition | 5.45, 4.74, 4.72 | 3.18, 2.86, 2.87 |
| its harm, router-seconds | 239, 222, 226 | 95, 100, 100 |
| heal | 4.63, 4.88, 4.49 | 5.37, 4.94, 4.81 |

We kept it, since it brings the most crowded meshes much nearer to promise 2. This mesh does not need it, so beginning the pauses only once a repair has lasted some seconds might spare it. That was not tried.

## In all, at 17d5fc66

[The benchmarks](figures-before-2545a932.md#many-daemons) have the times of this commit and c543695c, from three runs each in turn. Promises 1 to 4 held in all six, and no session was reset.
The mesh's repairs take a third to a half of c543695c's time after large faults, and its memory is 47.2 GiB in place of 46.3. That gain is the new core's.
One router pays for it and for the fixes: its failover took 0.73, 0.91 and 0.94 s, against 0.54, 0.49 and 0.49, and it then had 138 to 146 MiB, against 115 to 119.
