# Waves under overload

## The problem

In the *filtering chain*, [ordered repair](ordered-repair.md) made a partition slower than no order at all, although its prototype had made it five times as fast.

A trace of each gate showed why. Waves do form: within 2 s nearly every router waits. But a router far down the chain hears nothing until the wave reaches it, and that takes 10 to 20 s.
At 75 daemons on a core, the first waits were given up 2 s into a cold start. From 10 s on, 113 limits in four seconds ended 463 more, and the rest of the event was a series of small waves. The mesh then pays for both the wait and the disorder.

The [longer bounds of a packed host](ten-thousand.md) mended the cold start and the heal, but only above 85 daemons on a core, and not the partition.
They also had a fault. One marker with losses put a router back on the 10 s limit, which had long passed, so it left the wave at once and told its neighbors of losses.

## The design

- A daemon counts its host as **overloaded** for 45 s after it has waited 0.15 s for a core, if there are more than 30 Kestrels for each core. Every wave then gets ten times the patience, and 45 s in all.
- A packed host that is not overloaded has the usual bounds again.
- A dead route passes the gates 3 s before its deadline, so within 9.5 s. The deadline alone leaves 1.5 s, and an overloaded host needs more. A failed link's routes still pass after 5 s.

| how to know | result |
| --- | --- |
| a count of over 85 on a core | It misses 75, which gains as much. An idle host gets the long bounds |
| the daemon's own wait alone, remembered for 10 s | It works: see the table. Three of 150 routers forgot the overload in mid-wave. But one stall by another program would give a lone router's stuck neighbor 10 s |
| **that wait, among many Kestrels** | Chosen. Our own wait says something about neighbors only if they share the host. The 30 is not derived, and nothing between 30 and 75 was measured |
| leaving the time in the queue out of the patience | Not built. Daemons in a wave are queued for 40 to 68% of the time, which would stretch it by two or three where ten is needed |

The count reads a sample of the processes' names, since all 2,400 daemons of a large mesh make it at once.

## Measurements

Each mesh had two cores of a machine whose load average was 100 to 650. Equal work took up to 40% more processor time from one run to the next, so **trust the messages**. Each row is one run.
The mesh is `--members 64 --prefixes 100000 --seed 9158 --set-size 6.5 --ipv6 0.2 --shape chain --cut partition --brief`, with the filters of `add_filters` in `test_thousand_daemons.py`. It ran with `--bfd`.
Rows marked *niced* lack `--equal-shares`, and so lost much time to other programs. Cells are seconds, and then millions of messages.

| 250 daemons | cold start | partition | heal | promise 2 |
| --- | --- | --- | --- | --- |
| 4b15e60b, without order, niced | 43; 20.8 | 24; 4.9 | 38; 12.5 | 14.003 s |
| again | 59; 20.4 | 28; 5.2 | 33; 12.9 | 17.6 s |
| the order with its usual bounds, niced | 55; 22.6 | 39; 10.3 | 54; 15.1 | kept |
| the packed host's bounds, niced | 38; 8.6 | 31; 7.3 | 34; 8.0 | kept |
| the same, not niced | 22; 7.5 | 24; 7.0 | 17; 7.0 | kept |
| those bounds for losses too | 22; 7.5 | 10; 3.5 | 18; 6.4 | kept |
| 30 times the patience and 100 s, niced | 59; 7.7 | 16; 3.7 | 27; 6.6 | kept |
| and 16 rows start a wave | 60; 7.5 | 16; 3.7 | 24; 6.5 | kept |
| **this design** | 37; 7.6 | 26; 4.6 | 28; 6.5 | kept |
| again, niced | 42; 7.5 | 41; 4.9 | 46; 6.6 | kept |
| again, niced, on a calmer machine | 26; 7.5 | 22; 4.3 | 19; 6.5 | kept |

| 150 daemons | cold start | partition | heal | promise 2 |
| --- | --- | --- | --- | --- |
| 4b15e60b | 39; 17.7 | 24; 7.8 | 35; 13.1 | 16.1 s |
| the usual bounds | 37; 17.8 | 31; 8.9 | 33; 12.3 | kept |
| the long bounds always | 20; 5.5 | 11; 3.0 | 18; 6.8 | kept |
| those after a wait of 0.15 s | 25; 6.4 | 14; 3.3 | 25; 6.6 | kept |
| after a wait of 0.04 s | 21; 5.5 | 14; 3.2 | 22; 5.9 | kept |
| **this design** | 33; 6.5 | 18; 4.3 | 27; 6.6 | kept |
| again, niced | 26; 6.4 | 18; 3.7 | **147; 25** | kept |
| again, niced, on a calmer machine | 18; 6.3 | 15; 3.8 | 19; 7.0 | kept |

This design's first two runs in each table shared their cores with a run of the system tests. In one of them, BFD reset 197 sessions within six seconds as the heal was ending, and the recovery broke promise 3. Those tests likely starved the niced daemons, but that is not proved.
Its partitions sent about a quarter to two fifths more messages than with the long bounds alone. The likely cause is that slower waves meet the earlier end for dead routes. The two were not measured apart.

A dense mesh of 150 without filters sent as many messages as before: 0.4, 0.7 and 0.7 million.

## What is left

- The targets of 21, 7.7 and 11 s are for 1,000 daemons on 8 cores, which [misses them and can break promise 3](where-the-time-goes.md#deep-chains-break-promise-3).
- The heal still sends 1.7 times the fewest prefixes.
- The prototype cut the table into slices, which keep more cores busy in a deep chain. This design has none.
- A wave that outlasts 45 s still falls apart.
