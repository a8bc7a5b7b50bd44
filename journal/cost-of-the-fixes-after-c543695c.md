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

The command is that of [the benchmarks](../docs/benchmarks.md#many-daemons). Both commits kept promises 1 to 4 in all three runs. No daemon is restarted in it, so it does not try promise 5.

| each run | c543695c | 1700af03 |
| --- | --- | --- |
| cold start, seconds | 30.00, 21.58, 19.02 | 15.63, 16.08, 16.04 |
| the carrier's cut | 4.39, 3.29, 4.49 | 1.03, 1.03, 1.02 |
| partition | 13.06, 12.61, 13.12 | 2.45, 2.47, 2.81 |
| heal | 7.89, 7.90, 7.84 | 4.53, 4.74, 5.23 |
| processor seconds | 1,960, 1,668, 1,599 | 1,116, 1,105, 1,108 |
| peak memory, GiB | 46.4 | 47.3 |

The heal is about a second slower than at 6ccd5251. Those two did not run in turn, and the cause was not traced.
