# Benchmarks on several machines

*These figures are of version 0.2.0 (commit 5153fae), which had [route groups](../route-groups.md) and held every backup on a timer.*

The realistic table of 900,000 prefixes, churn and default settings, spread over small machines by
[the lab](../../docs/lab.md#several-hosts). **With 1,000 daemons in the tiered shape, a cut is clean in 1.4 to 3.4 s. The dense shape,
and 2,400 daemons or more, are too much for these machines: their cold starts break promise 3.** Most targets are missed.

## Method

A run has 12 virtual machines with 2 AMD EPYC cores and 8 GiB each, in two sites with a round trip of 40 ms and 0.1% loss
each way. Their traffic goes through tunnels that use the same cores, and took 9 to 21% of them in a cold start. Such machines'
speeds differ by up to a factor of two, and vary from run to run.

```sh
kestrel-lab generate mesh --routers 1000 --prefixes 900000 --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 \
    --cut small,carrier,large,partition,brief-partition --heal-after 10 --churn 10 --churn-seconds 4 --seed 62
kestrel-lab run mesh --hosts LIST --host-index I --start-at T --start-window 55 --check-window 16 \
    --record records          # on each machine
kestrel-lab merge records
```

In `events`, the checks were put off: by 2 s after a cut, 4 s after a return and 18 to 20 s after a heal. Slower runs had longer windows.
Cells are seconds until the last router holds its final routes, with detection in brackets. Each column is one run.
A † marks a run of another build than the rest; [the journal](../lab.md) has each run's commit.

## 1,000 daemons, tiered

| | run 1 | run 2 | run 3 | run 4 | run 1 with `--plain` | target |
| --- | --- | --- | --- | --- | --- | --- |
| cold start | 35.1 | 29.4 | 25.1 | 28.4 | 64.7 | 20 |
| a small member is cut; returns | 1.4 (0.5); 1.4 | 1.5 (0.4); 1.0 | 1.7 (0.5); 1.2 | 1.7 (0.8); 1.7 | 1.7 (0.5); 4.4 | 1.5; 4 |
| the largest carrier | 3.3 (0.5); 5.8 | 3.4 (0.5); 5.4 | 2.3 (0.5); 7.4 | 1.8 (0.6); 7.5 | 6.8 (0.8); 16.5 | 1.5; 4 |
| a member with 10% | 2.4 (0.5); 1.7 | 2.0 (0.5); 2.0 | 2.1 (0.6); 2.1 | 2.1 (0.4); 1.5 | 8.9 (0.5); 7.6 | 1.5; 4 |
| a partition of 3 members in 13; its heal | 5.8 (0.9); 13.2 | 4.9 (1.0); 10.3 | 4.9 (1.1); 9.3 | 4.4 (1.1); 9.2 | 20.4 (1.0); 32.6 | 2.5; 8 |
| a heal 10 s after a partition | 11.1 | 14.1 | 12.5 | 12.9 | 38.6 | 8 |
| harm in the carrier's cut, router-seconds | 12 | 25 | 20 | 11 | 42 | |
| peak memory of all daemons, GiB | 20.3 | 20.5 | 20.2 | 20.2 | 18.7 | |
| healthy resets; false suspicions | 0; **4** | 0; 0 | 0; 0 | 0; **10** | 0; **7** | 0 |
| withdrawals of last resort | 0 | 0 | 0 | 0 | 7.0 million | |
| promises 1 to 4 | held | held | held | held | **2 and 3 broken** | held |

Only the returns of the small member and of the one with 10% meet their targets in every run. The false suspicions came in run 1's
cold start, and around run 4's partitions and heals. Without route groups the cold start breaks promise 3, and some routes outlived
promise 2's 14 s (by 0.2 s, in the examples that the lab gave).

![Routers still wrong after each fault of run 1](routers-still-wrong.svg)

## Other shapes and sizes

| | chain, 1,000 | dense, 1,000 | tiered, 2,400 † | target |
| --- | --- | --- | --- | --- |
| cold start | 53 | 102 | 105 | 30; none for 2,400 |
| a small member is cut; returns | | | 6.9 (0.5); 1.9 | 3 for a cut |
| the largest carrier | 5.8 (0.6); 6.6 | 6.9 (1.7); 30.4 | 7.8 (1.5); 24.1 | 3 |
| a member with 10% | 22.9 (0.5); 3.9 | 16.5 (1.6); 8.6 | 10.1 (1.0); 6.8 | 3 |
| peak memory of all daemons, GiB | 21.2 | 24.4 | 47.2 | |
| healthy resets; false suspicions | 0; 0 | **1**; 0 | 0; 0 | 0 |
| promises | held | **3 broken** by the cold start | **3 broken** by the cold start | held |

Cutting the member with 10% takes 6.7 million UPDATEs in the chain and 5.0 million in the dense shape, 24 and 10 times as many as its return.

A second run with 2,400 daemons, without the †, was worse. Its cold start took 122 s, and it reset one healthy session.
The small cut took 32 s on one machine and under 7 s on the others. The carrier's return outlasted its window of 40 s. The labs overran
and played cuts at different times, so that run's other times, its 31 false suspicions and its late withdrawals cannot be relied on.

**10,000 daemons in 2,500 members did not converge.** They fit on 36 machines, at 20.8 MiB a daemon, but the cold start was still under way
when its window closed after 240 s; half of the machines had started 40 s late. The run had 7 healthy resets and 229 false suspicions,
and no cut could be timed.

## A quarter of the routers on BIRD

1,000 routers, tiered, with `--bird 0.25` and BIRD 2.19.2. Sessions with BIRD have no BFD, so a cut waits for the hold timer of 9 s.

| | 10,000 prefixes | 50,000 prefixes † |
| --- | --- | --- |
| cold start | 8.1 | 33.2 |
| the largest carrier is cut; returns | 8.7 (8.3); 2.6 | 10.0 (8.9); 6.2 |
| a member with 10% | 8.0 (7.9); 1.5 | 15.8 (8.5); 4.0 |
| a partition; its heal | 10.1 (9.0); 7.3 | over 20; not clean |
| healthy resets; false suspicions | 0; 0 | **9**; 0 |
| promises | held | **2 and 3 broken** from the partition on |

In the larger run a BIRD also missed one of the lab's reloads, which alone left one wrong route in most tables.

## Faults of machines †

They were added to `events` as `lose-hosts` and `regain-hosts`, and inflicted from outside. One of the 12 machines, with about 84 of
1,000 daemons, was lost half a second after the largest carrier was cut, and the two returned together. One run:

| the machine | clean after the loss, s | after the return, s |
| --- | --- | --- |
| has its processes paused | 11.2 (9.1) | 14.9 |
| is paused, and its network is silent too | 4.4 (0.8) | 15.5 |
| loses power, and starts again | 3.7 (0.8) | 20.0 |
| is replaced by an empty one | 5.3 (1.0) | 36.0, of which 2.1 before its daemons started |
| target | 3 | 15 |

While only the processes are paused the kernel still acknowledges, so their sessions wait for the hold timer. All five promises held, and
no healthy session was reset. The lab **failed** the run for 5 false suspicions in the first two seconds of its cold start.
