# doctor, show churn, plan --lose and watch --offers

A model that tried Kestrel as an operator could not ask what flaps, what is wrong, or what a neighbor's failure would do. The answers had to cost a crowded mesh nothing, and `doctor` had to be silent on a healthy router.
All figures are from two cores of a busy shared machine.

## Churn is counted from the history, when somebody asks

| option | cost of a change | why it lost, or won |
| --- | --- | --- |
| a counter for each prefix | a cache miss, and 1 to 2 MB a daemon | not built: that is a tenth of a crowded daemon's 19 MB |
| a sketch of the heaviest prefixes | a hash for each change | not built: a catalog changes thousands of prefixes at once, so it would have to sample, and its counts would be estimates |
| **reading the history** | none | exact as far as the history goes, and bounded by `history_kib` |

The price is that 128 KiB, the default without `[fib]`, hold only about 600 lone changes. The answer then says how far back it is complete.
The count uses binary counters for 64 prefixes at a time, so a whole table's change costs about two word operations for each page.

The mesh had 150 daemons on two cores, the realistic table of 900,000 prefixes, and a carrier's reset and return. The programs ran alternately.

| CPU seconds of all daemons | before | after |
| --- | --- | --- |
| one round, four runs | 23.3, 23.8, 24.2, 26.5 | 22.8, 23.4, 24.0, 24.4 |
| its return alone | 1.7, 1.8, 1.8, 2.2 | 2.0, 2.2, 2.3, 2.6 |
| four rounds, two runs | 39.8, 40.4 | 39.4, 40.6 |
| their eight returns, mean | 1.93 | 1.99 |
| their eight resets, mean | 1.14 | 1.24 |
| the median daemon's memory, KiB | 19,302–19,462 | 19,321–19,444 |

The first returns looked a fifth dearer, so the longer runs and a profile followed. None of the profile's 48,903 samples was in the new code, which runs only when a session ends.
Six more runs of each in turn, with 100 daemons and 24 repairs of each kind, showed no difference. Until clean, a reset took 0.747 CPU seconds before and 0.749 after, and a return 1.256 and 1.252. The standard errors were 0.02 and 0.03.

## doctor waits, and keeps no timers

Just after a start, a reload, an `enable` or an upgrade, a session is down and a cache is away. A grace period after each such event would need a clock for each, and would hide an old fault after any reload.
Instead a finding can be marked as one that may pass, and `doctor` looks again for up to 5 s. The same two looks measure a slow reader's pace. All 150 daemons of the mesh above had no finding just after the carrier's return.

**A wrong first design:** any prefix with eight restless seconds was an `oscillating_prefix`. The Internet always has some, so no router with a full table would ever have been healthy.
Asking a distant prefix for a part in a tenth of all setbacks [failed on real feeds too](bugs/1250-doctor-blamed-the-internet.md). It now counts only if nearly nothing else changes.
In a dispute wheel of three providers, with 1 or 2,000 prefixes, providers and their customer named a prefix after 9 to 18 s. The control without a wheel stayed silent.

**A wrong remedy:** beside BIRD, a path that dropped large packets was reported as `flapping_link`, with advice to check the cables, since only Kestrels answer large probes.
TCP has the evidence: the neighbor's NOTIFICATION arrives in order, so our acknowledgements pass, while our own segments time out. Two such endings in a row now give `large_packets_lost`.

## Times with a full table

One router had 1,000,000, 900,000 and 800,000 prefixes from three providers, six to an attribute set, and one customer. The wait is the longest of another control client that asked every millisecond. Ranges cover all runs.

| | time | longest wait |
| --- | --- | --- |
| `doctor` and `show churn`, at rest | 2–9 ms | 6 ms |
| `show churn`, with 8 MiB of history full of lone changes | 13–17 ms | 12 ms |
| `doctor`, likewise | 21–37 ms | 31 ms |
| `plan --lose` | 0.18–0.26 s | 3–23 ms |
| the same with `--json --all`, building a JSON object for each line | 2.8–4.0 s | 26 ms |
| the same, wording each pair of neighbors once | 0.64 s | 7 ms |
| 800,000 routes arrive and reach `watch --offers` | 0.6–0.75 s, and 0.2 s of the daemon's CPU; 0.07 s without a watch | 14–24 ms |
| a provider is lost beside a stalled `watch --offers` | 0.1 s of CPU; 0.06 s without | 16 ms |

Churn is counted in one turn, so the longest wait grows with `history_kib`.
