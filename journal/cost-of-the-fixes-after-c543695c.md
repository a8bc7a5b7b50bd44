# What the fixes after c543695c cost

2,400 daemons with 900,000 prefixes ran on 32 cores, three times with each commit in turn. The figures include [the change of core](which-core.md), so they do not show what the fixes cost by themselves.

| seconds until clean | c543695c | the fixes that led to 6ccd5251 |
| --- | --- | --- |
| cold start | 20.4 | 16.4 |
| worst cut | 3.79 | 1.05 |
| partition | 12.45 | 2.71 |
| heal | 8.49 | 3.87 |

The newer code kept promises 1 to 4 in all three runs. The single runs' figures were not kept.
