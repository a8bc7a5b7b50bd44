# Several machines, at 10b4496

These figures are of the tidy table, before suspect links, labels and route groups.

The exchange, with 900,000 prefixes, spread over small machines by [the lab](../docs/lab.md#several-hosts).

**With 46 daemons a core, every promise held through a partition, a pause and a power loss, and no healthy
session was reset. With 92 a core and no BFD, [a partition can break promise 2](#promise-2-under-a-partition).**

## Method

The 26 machines are virtual, with 2 AMD EPYC cores of family 26 and 8 GiB each, in four sites with a round trip of
40 ms and 0.1% loss each way between sites. Their traffic goes through tunnels that use the same
cores. Such machines' speeds differ by up to a factor of two, and vary from run to run. The hold time is 9 s. Churn of 10
changes a second, with bursts, runs for 4 s after each cut and 12 s after each fault of a machine.

```sh
kestrel-lab generate mesh --routers 2400 --prefixes 900000 --cut small,carrier,large \
    --churn 10 --churn-seconds 4
kestrel-lab run mesh --hosts LIST --host-index I --start-at T --start-window 50 --check-window 35 \
    --record records          # on each machine; add --bfd where the tables say so
kestrel-lab merge records
```

Faults of machines were added to `events` as `lose-hosts`, `split-hosts` and their opposites, and
inflicted from outside. Times and deadlines count from the event's line, and the real fault came a
fraction of a second after it. The partitioned site has 6 machines; of 2,400 routers it has 540, with 939 sessions
to the others.

## Faults

Cells are seconds until the last router holds its final routes, with detection in brackets. Each column is one run
of 2,400 daemons, on the same machines.

| | no BFD | BFD | baseline, BFD | target |
| --- | --- | --- | --- | --- |
| commit | `01d931f` | `01d931f` | `fdfec6d` | |
| cold start | 14.6 | 29.4 | 32.8 | 60 |
| cut of a member with up to 1% of the table | 9.0 (8.9) | 1.3 (0.9) | 1.8 (0.9) | 10; 2 with BFD |
| cut of the largest carrier | 10.5 (9.0) | **3.2** (0.9) | 5.0 (0.9) | 11; 3 |
| cut of a member with 10% | 9.7 (9.0) | 2.6 (1.0) | 7.0 (1.0) | 11; 3 |
| one site partitioned; healed | 15.2 (9.9); 15.2 | 8.6 (1.5); 19.1 | | 60 |
| a machine paused; resumed | 10.9 (9.2); 10.4 | 4.2 (1.3); 11.5 | | 60 |
| a machine's power cut; restarted | 4.0 (3.0); 9.3 | 4.5 (1.4); 11.1 | | 60 |
| peak memory of all daemons, GiB | 44.2 | 44.1 | 40.1 | 64 |
| checks with every table right | 13 of 13 | 13 of 13 | 7 of 7 | |
| sessions reset without cause | 0 | 0 | 29 | 0 |
| promises | all held | all held | 1 to 4 held; 5 not exercised | |

**The carrier's cut with BFD misses its target.** On slower machines, whose cold start without BFD took 24 s,
`724b4c6` took 4.9 s for that cut and 5.9 s for the member with 10%. The baseline ran ten minutes after the
BFD run, and the machines were [slower by then](#promise-2-under-a-partition).

A machine was last destroyed and replaced by an empty one at `91c158d`, with 2,400 daemons on 25 machines and no BFD.
The mesh was clean after 11.9 and 21.3 s, and no promise was seen broken.

## Promise 2 under a partition

Without BFD, the routers that lost a session, and their neighbors, must have dropped its routes 14 s after the
cut. That takes some 130 million withdrawals of a row. The lab's search can [miss late routes](../docs/lab.md#what-is-checked),
so these figures come from [counters in the daemons](head-start.md), and the lab's own `partition` event cut
off the same site. Each figure is the seconds until the last such route went, in one partition.

| daemons a core | commit | cold start, s | with the head start | with it switched off, in turn |
| --- | --- | --- | --- | --- |
| 46 | `3b9a9fe` | 12.8 | 10.8, 11.0, 10.8 | 11.5, 11.8, 11.7 |
| 92: one core of each machine | `3b9a9fe` | 21.5 | 11.5, 12.0, 13.0 | 12.7, **15.9**, 12.7 |
| 92, half an hour later | `01d931f` | 32.2 | **20.0, 18.2,** 13.6 | |

- **The last run failed.** Three machines or more were late in its first partition, and one in its second;
  99% of the routes were gone by 12.9 s. Its three heals took 30 s or more, so its checks read the tables too early
  and report promise 3 as broken. It does not show whether they would have been right at 60 s.
- Its cold start took 40% more processor time for the same UPDATEs. The machines are the likely cause: side by side
  on one machine, the two commits took 400 to 468 and 427 to 454 CPU seconds, and their last routes went within 0.3 s of each other.
- On slower machines with 46 daemons a core, `22d025e`, which has no head start, took 13.1, 13.9 and **17.5 s**.
  The head start has not been measured on those.

## More machines

1,000 daemons with BFD, and the same three cuts. No promise was broken in these runs. They are of earlier
commits, which differ in how a swamped router orders its output, and on slower machines than those above.

| machines | daemons a core | commit | cold start | member with up to 1% | largest carrier | member with 10% |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 63 | `95ae231` | 37.4 | 2.6 | 6.9 | 4.2 |
| 8 | 63 | `07db431` | 26.8 | 2.8 | 6.5 | 5.0 |
| 13 | 38 | `95ae231` | 27.5 | 1.4 | 3.8 | 2.8 |
| 18 | 28 | `07db431` | 14.8 | 1.1 | 3.9 | 1.9 |
| 25 | 20 | `91c158d` | 9.2 | 1.1 | 2.4 | 1.8 |
