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

## 1,000 daemons beside e0211dd8

One cold start of a chain without filters [took 63.8 s](where-the-time-goes.md#deep-chains-break-promise-3), and this rule was suspected.
**The rule is not the cause, but that cold start is 8 to 58% slower than e0211dd8's, by a quarter in the median.** The 63.8 s did not recur. All 44 runs below passed the lab's checks.

[A script](experiments/side_by_side.py) ran four variants at once, on 8 cores each of a virtual AMD EPYC, and rotated the cores. The new daemon is 1c40577d with [switches](experiments/switches-for-waves.patch).

```sh
kestrel-lab generate chain --seed 9653 --shape chain --routers 1000 --prefixes 900000 \
    --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 --churn 10 --churn-seconds 4 \
    --cut partition --brief --rounds 1
python3 side_by_side.py kestrel-lab OLD/kestreld chain:old chain:on chain:off chain:off-nowaves
```

Cells are the cold start's seconds, and brackets give the percentage of the cores that the hypervisor took. Rounds 1 and 7 were each the first on a new machine.

| round | e0211dd8 | 1c40577d | its idle cores, % | the rule off | no waves |
| --- | --- | --- | --- | --- | --- |
| 1 | 32.4 (0) | 48.6 (1) | 10 | 53.7 (0) | 40.0 (0) |
| 2 | 27.4 (2) | 43.4 (8) | 20 | 46.9 (3) | 35.7 (3) |
| 3 | 24.6 (1) | 33.0 (4) | 18 | 39.1 (1) | 29.1 (1) |
| 4 | 23.3 (0) | 29.8 (0) | 17 | 43.5 (0) | 26.6 (0) |
| 5 | 24.2 (1) | 26.9 (3) | 12 | | |
| 6 | 22.8 (0) | 26.4 (0) | 9 | | |
| 7 | 33.9 (1) | 42.5 (2) | 8 | | |
| 8 | 26.9 (0) | 29.1 (0) | 6 | | |
| 9 | 27.7 (1) | 29.9 (2) | 9 | | |

The next table has medians for the chain, and each run for the dense mesh, which has `--shape dense --seed 9652`.

| mesh | daemon | runs | cold start | partition | heal | millions of messages in the cold start |
| --- | --- | --- | --- | --- | --- | --- |
| chain | e0211dd8 | 9 | 26.9 | 13.5 | 12.0 | 7.8 |
| chain | 1c40577d | 9 | 29.9 | 12.9 | 7.7 | 2.8 |
| chain | the rule off | 4 | 45.2 | 20.1 | 10.1 | 13.8 |
| chain | no waves | 4 | 32.4 | 15.0 | 14.7 | 8.0 |
| dense | e0211dd8 | 2 | 41.6; 39.5 | 14.2; 14.7 | 9.3; 7.6 | 25 |
| dense | 1c40577d | 2 | 33.1; 29.8 | 15.1; 12.3 | 7.1; 6.9 | 7.0 |
| dense | the rule off | 2 | 54.9; 46.6 | 16.8; 16.2 | 6.1; 6.6 | 26 |

Three things slow the chain's cold start:

- **The order leaves cores idle.** They idle 6 to 20% of the time, against 1 to 3% with e0211dd8 or without waves. The lab puts 4 to 31 s of the last router's wait down to holds. The likely reason is that few routers of a deep chain have their turn at once. The gates themselves were not traced.
- **Fewer messages save no processor time.** The new daemon sends about 60% of the prefixes, and yet uses 0.98 to 1.35 times the processor time. In both daemons the largest cost is filling the prefix index, which no order avoids. Even without waves, the new daemon uses 12 to 25% more, mostly in the kernel. That was not traced.
- **A new machine is slow.** Its first round took about 1.4 times as long as its later ones, and the kernel had 44 to 47% of the new daemon's cores in place of about 29%. Memory that has never been touched is the likely cause. The run of 63.8 s also lost 9 to 14% to the hypervisor, so a slow host probably explains the rest of it.

No small change helped the chain. These are the cold start's seconds, to compare with the same rounds above.

| change | rounds | seconds |
| --- | --- | --- |
| the usual sizes in place of a packed host's | 5, 6 | 34.0; 24.0, and both heals were slower |
| that, with the rule off | 5, 6 | 35.3; 32.2 |
| a packed host skips the overload's count of daemons | 7 to 9 | 43.2; 27.7; 30.9 |
| no count of daemons at all | 7 to 9 | 45.3; 33.6; 29.1 |

So the counts, which read `/proc`, seemed a wrong guess, but [a profile gave them a tenth of the time](counting-kestrels.md#the-crowded-chain-still-starts-slowly). Slices of the table are the most promising way to fill the idle cores. The filtering chain was not run again.

## What is left

- The targets of 21, 7.7 and 11 s are for 1,000 daemons on 8 cores, which [misses them and can break promise 3](where-the-time-goes.md#deep-chains-break-promise-3).
- The heal still sends 1.7 times the fewest prefixes.
- The prototype cut the table into slices, which keep more cores busy in a deep chain. This design has none.
- A wave that outlasts 45 s still falls apart.
