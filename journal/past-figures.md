# Past figures of the exchange and of one router

The first two parts are of version 0.1.0 and before, without suspect links, labels or route groups. Those of version 0.2.0 are in
[the exchange's benchmarks](version-0.2/exchange.md) and [one router's](version-0.2/one-router.md).

## Benchmarks of the whole exchange

2,400 daemons with 900,000 prefixes each on one machine, measured by [the lab](../docs/lab.md), which checks
every router's whole table after every event. See also
[several machines](version-0.2/machines.md) and [the simulator](version-0.2/simulated.md).

**On the default topology every cut met its target, in ten rounds with BFD and ten without. On
a second topology the largest carrier's cut misses with BFD.**
Some runs have failed by resetting healthy sessions.

### Method

The machines are virtual, with 32 AMD EPYC cores and 125 GiB, and run nothing else. Unless a figure says
otherwise, it is of commit `01d931f` on a machine of family 26. Family 25 is slower, and one machine's speed can vary by
half within hours. Figures marked † are from a machine at a load of 50 to 250.

*Baseline* is the daemon of commit `fdfec6d`, tagged `baseline`. The same lab runs it with `--kestreld`, in turn with
Kestrel and BIRD, for one round of cuts a run. Cells give the range, with the number of samples in brackets. A
target counts as met only if the worst sample meets it.

From 200 routers up, the lab gives each daemon a niceness by its number of sessions, for
BIRD and both versions of Kestrel alike. With equal shares, two rounds with BFD on an earlier commit gave
3.8 to 4.1 s for the carrier, 3.5 to 3.6 s for the 10% member, a cold start of 29 s, and no resets.

### The whole exchange

```sh
kestrel-lab generate mesh --routers 2400 --prefixes 900000 --cut small,carrier,large \
    --churn 10 --churn-seconds 4 --rounds 10     # without BFD: --churn-seconds 12
kestrel-lab run mesh --bfd                       # without BFD: no option; the hold time is 9 s
```

All runs in these two tables kept every promise that they exercised.

| with BFD | target | ten rounds | family 25 (3) | its baseline (3) | verdict |
| --- | --- | --- | --- | --- | --- |
| memory of all daemons at the peak, GiB | 64 | 44.9 | 42.1 to 42.3 | 39.8 to 40.5 | met: 19 MiB a daemon |
| cold start, s | 60 | 20.4 | 20.1 to 23.1 | 39.1 to 50.9 | met |
| cut of a member with up to 1%, s | 2 | 0.87 to 1.25 | 0.80 to 0.98 | 0.93 to 1.20 | met |
| cut of the largest carrier, s | 3 | 1.89 to 2.44 | 2.15 to 2.53 | 3.70 to 4.06 | met |
| cut of a member with 10%, s | 3 | 1.63 to 2.38 | 1.67 to 2.11 | 3.32 to 4.18 | met |
| healthy sessions reset | 0 | 0 | 0 | 0 | met here; not at `95ae231` |
| latest keepalive, s | | 2.6 | 1.8 to 2.3 | 2.3 to 3.8 | |

Detection took 0.7 to 1.4 s of each cut, and restoring a member took 0.4 to 2.5 s.

| without BFD | target | ten rounds | baseline (1) | verdict |
| --- | --- | --- | --- | --- |
| memory of all daemons at the peak, GiB | 64 | 45.1 | 40.0 | met |
| cold start, s | 60 | 16.5 | 33.2 | met |
| cut of a member with up to 1%, s | 10 | 8.92 to 9.13 | 9.13 | met |
| cut of the largest carrier, s | 11 | 9.89 to 10.13 | 11.29 | met |
| cut of a member with 10%, s | 11 | 8.93 to 9.59 | 10.77 | met |
| healthy sessions reset | 0 | 0 | 0 | met |

### A second topology

The same commands with `--seed 2 --cut carrier,large`. Its largest carrier is a core member. No healthy session was reset.

| measure | target | Kestrel | baseline (1) | verdict |
| --- | --- | --- | --- | --- |
| BFD: cold start, s | 60 | 14.3 | 36.9 | met |
| largest carrier, s | 3 | 2.43 to 3.09 (5) | 3.91 | **missed** |
| member with 10%, s | 3 | 1.61 to 1.93 (5) | 4.18 | met |
| no BFD: cold start, s | 60 | 14.0 | not run | met |
| largest carrier, s | 11 | 10.68 to 10.83 (3) | not run | met |
| member with 10%, s | 11 | 8.92 to 10.17 (3) | not run | met |

On family 25, earlier commits missed both of the carrier's targets: 3.47 to 3.99 s with BFD (`22d025e`), and 11.04 to 11.36 s
without (`95ae231`). No change since has aimed at those.

**The bottleneck is the processors**, at 75 daemons a core. An UPDATE costs 2 to 3 µs, mostly in cache
misses, and this carrier's cut moves 23 to 28 million of them, against 10 to 14 million on the default
topology with BFD. [The journal](exchange.md) has the designs that were tried.

### A partition

Three members in 13 are cut off from the rest, without BFD, three times in one run.

```sh
kestrel-lab generate mesh --routers 2400 --prefixes 900000
LIST=$(awk '!/^#/{print $2}' mesh/routers | uniq | awk 'NR%13<3' | paste -sd,)
for n in 1 2 3; do printf '%s\n' "$n partition $LIST" "$n check" "$n heal" "$n check"; done > mesh/events
kestrel-lab run mesh
```

| measure | target | Kestrel (3) | baseline (1), family 25 | verdict |
| --- | --- | --- | --- | --- |
| clean after the partition, s | 60 | 14.0 to 15.6 | 24.9 | met |
| clean after the heal, s | 60 | 7.6 to 7.9 | | met |
| promises | all kept | kept, no resets | promise 2 broken: 147,327 late routes | met here; not with too few cores |

Routers that lose an eighth of their table wait 2 s before they announce again. That protects promise 2, at a
price: without that wait, `07db431` was clean after 11.8 to 12.5 s.

### Beside BIRD 2

```sh
kestrel-lab generate few --routers 40 --prefixes 900000 --cut carrier --reset
kestrel-lab generate many --routers 1000 --prefixes 10000 --cut carrier --reset
kestrel-lab run few; kestrel-lab run few --bird 1 --bird-program /usr/sbin/bird     # and many
```

BIRD is Debian's 2.0.12, and each cell is three runs. Ratios set BIRD's best against Kestrel's worst. CPU
is for the whole run, with the member's return. Polling BIRD shortens its times and adds
to its CPU.

| measure | target | Kestrel | baseline | BIRD | verdict |
| --- | --- | --- | --- | --- | --- |
| 40 x 900,000: cold start, s | 10 times faster | 0.29 to 0.34 | 0.34 to 0.44 | 24.1 to 29.3 | met: 71 times |
| repair, s | 10 times faster | 0.110 to 0.119 | 0.116 to 0.119 | 12.4 to 17.1 | met: 104 times |
| peak memory, GiB | a tenth | 0.77 to 0.78 | 0.73 to 0.74 | 9.50 to 9.55 | met: a twelfth |
| 1,000 x 10,000: CPU, s | a fifth | 19.2 to 24.3 | 31.6 to 37.4 | 147 to 174 | met: a sixth |
| repair, s | twice as fast | 0.227 to 0.229 | 0.229 to 0.328 | 0.564 to 0.741 | met: 2.4 times |

Two of BIRD's repairs at 40 daemons broke promise 2, and are counted all the same.

### Other tables and shapes

```sh
SHAPE="--set-size 6.5 --heavy-tail --ipv6 0.2"      # Internet-shaped; or "--shape dense"
kestrel-lab generate mesh --routers 1000 --prefixes 900000 $SHAPE --cut carrier --churn 10 --churn-seconds 4
kestrel-lab run mesh --bfd
kestrel-lab generate few --routers 40 --prefixes 900000 $SHAPE && : > few/events     # cold start only
kestrel-lab run few; kestrel-lab run few --bird 1 --bird-program BIRD-2.19.2/bird
```

These are of family 25.

| measure | target | Internet-shaped, `07db431` | its baseline | dense, `07db431` | its baseline (1,000: family 26) | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 daemons (1): promises | all kept | kept, no resets | kept, no resets | kept, no resets | kept, no resets | met; no router was restarted |
| cold start, s | | 26.3 | 29.4 | 14.3 | 19.3 | |
| carrier's cut, s | | 5.28 | 6.51 | 1.69 | 1.95 | |
| peak memory, GiB | | 40.8 | 38.6 | 23.3 | 21.3 | |
| 40 daemons (3): peak memory, GiB | a sixth of BIRD's | 1.83 to 1.84 | 1.76 | 1.14 to 1.15 | 1.07 | met: an eighth; a 21st |
| BIRD 2.19.2's†, from separate runs | | 15.3 (1) | | 24.7 to 24.8 (2) | | |

BIRD's dense cold starts† took 191 and 290 s, one with five resets. One Internet-shaped run† of it, confined
to 12 busy cores, was stopped unfinished and is left out.

### One withdrawal at the edge

```sh
kestrel-lab generate mesh --routers 1000 --prefixes 10000 --cut prefix --rounds 10
kestrel-lab run mesh
```

| measure | target | Kestrel | baseline† | verdict |
| --- | --- | --- | --- | --- |
| UPDATEs over the floor of one a session, about 2,000 | 1.2 | 1.00 (10) | 1.00 (10) | met |

### Runs that failed

The two in the table were ten rounds with BFD on the default topology. Every table was right and the promises held.

| commit | healthy sessions reset | peak memory | cold start | up to 1% | carrier | 10% member | latest keepalive |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `95ae231` | **1** | 44.4 GiB | 22.7 s | 0.83 to 1.23 s | 2.03 to 2.60 s | 1.75 to 2.74 s | 1.9 s |
| `8fc9b3a` | **2,358** | 44.6 GiB | 49.1 s | 0.94 to 2.37 s | 3.75 to 5.07 s | 2.65 to 7.22 s | 10.9 s |

- **`95ae231`** reset one internal session of the 7,200. One end logged `Connection reset by peer`, and the
  other's reason was not recorded. **The cause is unknown, and no later change addresses it.** The cores
  waited 89 s in all for their host, about as long as in a later run that reset none.
- **`8fc9b3a`** came before the [BFD thread got its priority](bfd.md). Its resets were false BFD
  alarms, in the cold start and the ninth round. That machine's cores waited for their host 2.3% of the
  time, against 0.5% in a later one, so later runs do not show that the priority alone cured it.
- **On 9 cores**, or 270 daemons a core, a cold start takes 32 to 54 s as the machine's speed varies. Three of the four slowest,
  of `3b9a9fe` and `01d931f`, reset a healthy session. In the one traced, a daemon had sent nothing for a hold time. The other two
  reported `Connection reset by peer`, as at `95ae231`, and their logs were not kept.

## One router beside BIRD, FRR and OpenBGPD

`kestrel-bench` times a router from outside. It speaks only BGP, gives each make the same feeds, and
checks every prefix at every receiver.

### Against the targets

Kestrel is commit `01d931f`. *Baseline* is the tag `baseline`. A cell is a median, with the range. Kestrel ran six
times; *churn* and *filtered* ran three times, and *wide-full* once. The baseline and the peers marked ‡ ran in turn with it.
The other peers' figures are earlier ones from the full table. *Times better* compares the medians, and then the
peer's best run with Kestrel's worst. A target is met only if the second meets it.
The scenarios and the method follow the figures.

| | Kestrel | baseline | best peer | times better | target | |
| --- | --- | --- | --- | --- | --- | --- |
| transfer: time, s | 0.316 (0.238 to 0.382) | 0.364 (0.236 to 0.425) | BIRD 2.0 ‡: 2.41 (1.55 to 2.82) | 7.6; 4.0 | 8 | **missed** |
| border: time, s | 2.7 (2.32 to 3.09) | 3.75 (2.86 to 4.33) | FRR ‡: 56.8 (43.1 to 59.5) | 21.0; 13.9 | 15 | **missed** at worst |
| border: peak memory, MiB | 105 (104 to 110) | 98 (96.1 to 101) | BIRD 2.19 ‡: 485 (482 to 487) | 4.6; 4.3 | 4 | met |
| border: failover, s | 0.48 (0.466 to 0.529) | 0.703 (0.578 to 1) | FRR: 18.4 (16.7 to 20.6) | 38.3; 31.5 | 20 | met |
| border: resend, s | 0.155 (0.137 to 0.199) | 0.392 (0.228 to 0.441) | BIRD 3.3: 2.33 | 15.0; 11.7 | 10 | met |
| border: resend, UPDATEs an attribute set | 1 | 1 | | | at most 1.05 | met |
| wide: time, s | 1.29 (0.902 to 1.75) | 2.29 (1.8 to 3.33) | BIRD 2.0 ‡: 29.3 (28.6 to 33) | 22.8; 16.3 | 20 | **missed** at worst |
| wide-full: peak memory, MiB | 1,193 | | | | at most 1,280 | met |
| delays: path change during a resend, p99 ms | 1.08 (0.764 to 1.71) | | BIRD 2.0 ‡: 20.5 (17.8 to 21.6) | 18.8; 10.4 | 10 | met |
| delays: final withdrawal during a resend, p99 ms | 0.916 (0.76 to 1.71) | | BIRD 2.0 ‡: 20.5 (18.4 to 21.6) | 22.3; 10.7 | 10 | met |
| delays: path change when idle, p99 ms | 0.831 (0.548 to 2.28) | | BIRD 2.0 ‡: 1.92 (0.729 to 2.37) | 2.3; 0.32 | 1 | **missed** at worst |
| delays: final withdrawal when idle, p99 ms | 0.968 (0.479 to 1.9) | | BIRD 2.0 ‡: 1.46 (0.584 to 2.35) | 1.5; 0.31 | 1 | **missed** at worst |
| delays: fall-back when idle, p99 ms | 112 | | | | at most 150 | met |
| delays: fall-back during a resend, p99 ms | 112 | | | | at most 150 | met |
| churn: highest rate, changes/s | 558,000 (470,000 to 724,000) | | FRR: 26,900 | 20.7; 17.4 | 10 | met |
| churn: the same with a slow neighbor, changes/s | 609,000 (512,000 to 724,000) | | BIRD 3.3: 16,000 | 38.0; 32.0 | 10 | met |
| filtered: time, s | 3.46 (3.43 to 4.15) | | BIRD 3.3: 55.9 (51.3 to 60.5) | 16.1; 12.3 | 10 | met |
| filtered: policy reload, s | 1.07 (0.926 to 1.23) | | BIRD 2.19: 21.3 (18.6 to 24) | 19.9; 15.1 | 10 | met |
| filtered: latest keepalive, ms | 0 | | | | at most 0 | met |

- **The bottleneck** in *transfer*, *wide* and *border* is the one routing thread, whose CPU time equals
  the elapsed time. [The journal](one-router.md) has the designs that were tried.
- **The machine was slow and unsteady during these runs**, for every router, so the rows missed at worst could fall on
  either side. On steadier machines, earlier commits took 0.19 s for *transfer* against BIRD 2.0's 1.53 s, 2.14 s for *border*,
  where FRR has taken as little as 29.7 s, and 1.12 s for *wide* against 14.9 s. Their idle delays were about 0.5 ms, as were BIRD's, and
  BIRD 2.19's during a resend were 11 ms, against which the worst run above would miss. FRR's failover has taken as little as 12.8 s.
- BIRD 2.0.12 was not run on *border*, and may be a little smaller than 2.19.
- Beside the slow neighbor, FRR did not sustain the lowest rate tried, 500 changes a second.
- A fall-back waits 100 ms on purpose, so that dead backups are not announced. BIRD sends it at once.
- Kestrel is behind in two more rows of the full table. At rest it uses more CPU, with a 9 s hold time
  against the peers' minutes. And FRR, which is told only the difference, changes one of 900,000
  originated prefixes sooner than Kestrel reads its file again.

### The distance to bare sockets

With no router, one thread reads all the feeds and then writes the first to every receiver. When the
receivers only count bytes, that is the time of bare sockets. When they check every route, it is the
benchmark's own ceiling. These figures were taken with the § runs.

| | bare sockets | with every route checked |
| --- | --- | --- |
| transfer, s | 0.0202 (0.0195 to 0.0596) | 0.0638 (0.061 to 0.0669) |
| border, s | 0.285 (0.244 to 0.347) | 0.82 (0.794 to 0.825) |

### All figures

Every machine was a virtual one with 32 AMD EPYC cores, running Debian 12.

- **‡** Kestrel, the baseline and the peer of a row had the same seeds and 8 cores of family 26, half of them for the
  router. Three runs from `--seed 51300` had other benchmarks on other cores, and three from 51400 had the
  machine to themselves, as did BIRD 2.0's only three of *delays*. FRR's ‡ figures for *churn* are of the § runs.
- **§** The ‡ columns of this row are three runs of the earlier build recorded in `c6a7409`, on 4 to 8 cores of family 25.
- **The other columns** are one to three earlier runs on other seeds, pinned, on a machine that was
  shared with builds and tests, at a load of 5 to 32. BIRD 3 had eight cores, FRR and OpenBGPD three,
  and BIRD 2 two. Their *delays* were timed with receivers that slept between messages,
  which adds up to half a millisecond.
- **†** The load there was above 32 in every run, so the figure may be much worse than the peer's own.
  Elsewhere such runs are left out.

| | Kestrel ‡ | BIRD 2.0.12 ‡ | FRR 8.4.4 ‡ | BIRD 2.19.2 | BIRD 3.3.2 | FRR 8.4.4 | OpenBGPD 7.7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| transfer: time, s | 0.316 (0.238 to 0.382) | 2.41 (1.55 to 2.82) |  | 1.75 (1.72 to 1.78) | 3.43 (3.24 to 3.62) | 10.4 | 16.2 |
| transfer: CPU, s | 0.315 (0.237 to 0.381) | 2.41 (1.54 to 2.81) |  | 1.74 (1.7 to 1.78) | 6.04 (5.21 to 6.87) | 10.6 | 19.8 |
| transfer: peak memory, MiB | 33.6 (33 to 34.9) | 134 (134 to 135) |  | 142 (141 to 142) | 255 (253 to 257) | 1,480 | 636 |
| border: time, s | 2.7 (2.32 to 3.09) |  | 56.8 (43.1 to 59.5) | 70.8 (68.9 to 72.5) | 71.8 | 44.8 (41.8 to 45.1) | 291 |
| border: CPU, s | 2.69 (2.31 to 3.1) |  | 74.4 (56.7 to 78) | 70.7 (68.9 to 72.5) | 245 | 54.3 (54.1 to 56.5) | 343 |
| border: peak memory, MiB | 105 (104 to 110) |  | 4,396 (4,380 to 4,418) | 483 (478 to 485) | 650 | 4,425 (4,390 to 4,450) | 5,953 |
| border: resend, s | 0.155 (0.137 to 0.199) |  | 13.9 (11.3 to 16.2) | 2.61 (2.6 to 3.69) | 2.33 | 9.55 (8.86 to 9.84) | 16 |
| border: resend, UPDATEs an attribute set | 1 |  | 1 | 4.49 (4.46 to 4.54) | 1.5 | 1 | 1 |
| border: failover, s | 0.48 (0.466 to 0.529) |  | 28.2 (20 to 30.2) | 50.7 (46.5 to 53.8) | 18.6 | 18.4 (16.7 to 20.6) | 44.3 |
| wide: time, s | 1.29 (0.902 to 1.75) | 29.3 (28.6 to 33) |  | 25 (23.9 to 26.1) | 48.8 (47.3 to 50.2) | 74.7 | 81.1† |
| wide: CPU, s | 1.29 (0.902 to 1.74) | 29.3 (28.5 to 32.9) |  | 25 (23.9 to 26.1) | 122 (120 to 125) | 74.9 | 80.9† |
| wide: peak memory, MiB | 83 (82.4 to 84.9) | 430 (423 to 439) |  | 472 (458 to 485) | 600 (582 to 618) | 4,447 | 1,450† |
| wide-full: time, s | 35.8 |  |  |  |  |  |  |
| wide-full: peak memory, MiB | 1,193 |  |  |  |  |  |  |
| delays: path change when idle, p99 ms | 0.831 (0.548 to 2.28) | 1.92 (0.729 to 2.37) |  | 0.643 (0.514 to 0.771) | 11 (10.1 to 11.9) | 53.7 | 5.59† |
| delays: final withdrawal when idle, p99 ms | 0.968 (0.479 to 1.9) | 1.46 (0.584 to 2.35) |  | 0.59 (0.458 to 0.722) | 10.4 (10.1 to 10.8) | 53.8 | 5.18† |
| delays: fall-back when idle, p99 ms | 112 | 2.32 (0.813 to 3.12) |  | 0.722 (0.62 to 0.824) | 11.5 (10.3 to 12.7) | 53.7 | 5.84† |
| delays: path change during a resend, p99 ms | 1.08 (0.764 to 1.71) | 20.5 (17.8 to 21.6) |  | 11.1 (7.63 to 14.5) | 294 (194 to 394) | 5,929 | 12,200† |
| delays: final withdrawal during a resend, p99 ms | 0.916 (0.76 to 1.71) | 20.5 (18.4 to 21.6) |  | 11.1 (7.48 to 14.7) | 294 (194 to 393) | 5,926 | 12,200† |
| delays: fall-back during a resend, p99 ms | 112 | 20.4 (18.1 to 21.5) |  | 11.1 (7.7 to 14.5) | 294 (194 to 395) | 5,928 | 12,200† |
| churn: highest rate, changes/s | 558,000 (470,000 to 724,000) |  | 22,600 (20,700 to 26,900) | 13,000 (11,300 to 14,700) | 17,500 (16,000 to 19,000) | 26,900 | 6,727† |
| churn: the same with a slow neighbor, changes/s | 609,000 (512,000 to 724,000) |  | 0 | 11,300 | 16,000 | 4,000 (0 to 8,000)† | 0† |
| churn: peak memory, MiB | 62.5 (62.4 to 63.9) |  | 2,868 (2,849 to 2,884) | 443 | 550 | 2,912 (2,905 to 2,919)† | 5,418† |
| real: time, s § | 0.145 (0.108 to 0.145) | 1.12 (0.823 to 1.24) |  | 1.15 (1.14 to 1.17) | 2.27 (2.2 to 2.34) | 5.18† | 9.45† |
| real: peak memory, MiB § | 23.7 (23.2 to 25) | 89.3 (89.2 to 89.4) |  | 92.6 | 218 (211 to 224) | 474† | 407† |
| real-fan-out: time, s § | 0.442 (0.405 to 0.511) |  |  | 15.8 | 21.8 (21.6 to 22) | 6.44 | 52.2† |
| filtered: time, s | 3.46 (3.43 to 4.15) |  |  | 62 (61.1 to 62.8) | 55.9 (51.3 to 60.5) |  | 294† |
| filtered: peak memory, MiB | 154 (153 to 155) |  |  | 861 (859 to 863) | 1,110 (1,097 to 1,122) |  | 4,082† |
| filtered: policy reload, s | 1.07 (0.926 to 1.23) |  |  | 21.3 (18.6 to 24) | 38.5 (32.9 to 44.1) |  | 34.8† |
| independent: time, s § | 2.41 (2.39 to 2.5) |  |  | 94.3 | 80 | 46.7 (45.7 to 47.6) |  |
| independent: resend, s § | 0.156 (0.155 to 0.186) |  |  | 2.93 | 3.8 | 9.91 (9.52 to 10.3) |  |
| independent: resend, UPDATEs an attribute set § | 1 |  |  | 3.92 | 2.56 | 1 |  |
| independent: failover, s § | 0.663 (0.556 to 0.717) |  |  | 40.2 | 18.2 | 20.2 (19.6 to 20.8) |  |
| ipv6: time, s § | 0.216 (0.209 to 0.297) |  |  | 1.86 (1.82 to 1.9) | 3.61 | 11.9 | 22.5† |
| ipv6: peak memory, MiB § | 35.3 (35 to 36) |  |  | 154 (154 to 155) | 297 | 1,532 | 667† |
| internal: time, s § | 0.325 (0.274 to 0.335) |  |  | 5.42 (5.06 to 5.78) | 11.7 | 14 | 48† |
| unshared: time, s § | 0.419 (0.372 to 0.552) |  |  | 6.75 (5.65 to 7.84) | 13 | 63.5 | 57.2† |
| unpacked: time, s § | 0.431 (0.334 to 0.552) |  |  | 2.38 (1.98 to 2.77) | 3.54 | 14.3 | 51.9† |
| heavy: time, s § | 0.507 (0.41 to 0.52) |  |  | 3.7 (3.41 to 3.99) | 5.54 | 24.6 | 22.2† |
| heavy: peak memory, MiB § | 106 (105 to 108) |  |  | 212 (212 to 213) | 454 | 2,165 | 973† |
| small: time, s § | 0.00424 (0.00408 to 0.00487) |  |  | 0.0877 (0.0574 to 0.118) | 0.0532 | 0.105 (0.102 to 0.106) | 0.123† |
| small: peak memory, MiB § | 5.17 (4.7 to 5.23) |  |  | 7.78 (6.12 to 9.44) | 15 | 50.4 (46.5 to 52.7) | 18.4† |
| many: time, s § | 0.215 (0.21 to 0.247) |  |  | 15.9 (13.6 to 18.2) | 8.45 | 1.62 (1.45 to 2.42) | 56.1† |
| many: peak memory, MiB § | 64.9 (64.8 to 97.3) |  |  | 174 (139 to 210) | 96 | 860 (846 to 866) | 1,443† |
| huge: time, s § | 2.95 (2.47 to 3.08) |  |  | 34.5 | 54.2 |  |  |
| huge: peak memory, MiB § | 305 (302 to 311) |  |  | 1,405 | 2,613 |  |  |
| originated: start-up, s § | 0.345 (0.294 to 0.358) |  |  | 2.84 (2.59 to 3.09) | 22.9 (20.7 to 25.1) | 19.2 |  |
| originated: peak memory, MiB § | 33.2 (33 to 33.7) |  |  | 236 | 536 (509 to 563) | 1,103 |  |
| originated: reload of one prefix, s § | 0.172 (0.163 to 0.183) |  |  | 2.75 (2.28 to 3.21) | 4.78 (4.67 to 4.88) | 0.0927 |  |
| queries: show routes, s § | 0.142 (0.107 to 0.153) | 3.48 (2.88 to 3.52) |  | 3.09 (2.26 to 3.92) | 3.43 (3.36 to 3.51) | 2.51 | 4.19† |
| queries: show route, ms § | 3.75 (2.84 to 3.92) | 3.71 (3.48 to 3.85) |  | 6.06 (4.43 to 7.69) | 38.7 (37.4 to 40) | 31.6 | 3.34† |
| queries: idle CPU, ms a minute § | 9.47 (8.84 to 10.1) | 1.25 (1.11 to 1.34) |  | 1.33 (1.09 to 1.57) | 1.26 (0.982 to 1.54) | 2.67 | 0.504† |

An empty cell was not measured, except that FRR had not finished reading the prefix list of
*filtered* after 200 s, and OpenBGPD had not finished *originated* after 400 s. In one overloaded run
of *delays*, BIRD 3 left one wrong route at the customer that reconnects; the cause was not found.

## One router beside BIRD, with route groups, on a loaded machine

Three runs on 6 cores, half of them for the router, of a machine that was shared with builds and tests, at a load of 14 to 48.
A cell is a median, with the range. *Times better* compares Kestrel's median with the best peer's.

| | Kestrel | BIRD 2.19.2 | BIRD 3.3.2 | times better | target |
| --- | --- | --- | --- | --- | --- |
| transfer: time, s | 0.292 (0.21 to 0.342) | 2.0 (1.18 to 2.06) | 5.97 (3.83 to 5.98) | 6.8 | 12, **missed** |
| transfer: peak memory, MiB | 33.6 (33.3 to 33.6) | 141 (140 to 142) | 259 (257 to 277) | 4.2 | |
| border: time, s | 3.33 (2.85 to 4.41) | 90.1 (83.5 to 95) | 128 (111 to 144) | 27 | 25, **missed** at worst: 19 |
| border: peak memory, MiB | 121 (105 to 127) | 479 (479 to 485) | 639 (631 to 647) | 4.0 | |
| border: resend, s | 0.219 (0.174 to 0.225) | 3.32 (2.76 to 3.61) | 3.7 (3.49 to 3.91) | 15 | |
| border: resend, UPDATEs an attribute set | 1 | 4.53 | 1.51 | 1.5 | |
| border: failover, s | 1.09 (0.682 to 1.14) | 59.8 (49.7 to 61.7) | 34.8 (32.1 to 37.5) | 32 | |

- **FRR 10.7.0 has no figure:** in all six runs about 0.6% of its routes differed from what the benchmark expects. The cause
  was not found, and may be the benchmark's. FRR 8.4 was [faster than BIRD on *border*](#against-the-targets), so that row flatters Kestrel.
- BIRD 3 closed a session in one run of *border*, and has two samples there.
- With no router, bare sockets take 0.017 s for *transfer* and 0.29 s for *border*. With every route checked they take
  0.052 s and 1.05 s, which is the benchmark's own ceiling.
- **The bottleneck** is the one routing thread, whose CPU time equals the elapsed time.

## The exchange with route groups

Ten topologies with one round each, at `f792237`, replaced these figures; so did that commit's single runs with `--equal-shares`, with `--plain`, of the tidy
table, of 1,000 daemons and of mixed versions. Those below are of earlier builds, and only two topologies. The worst carrier's cut rose from 1.56 to 2.13 s,
the worst partition from 5.52 to 6.50 s, and memory by about 1 GiB. The machines and seeds differ, so that is no comparison of the builds.
The new runs with `--equal-shares` and `--plain` reset no session, but their host was quieter, so they do not show that the resets below are cured.

### How it was measured

The machines are virtual, with 32 AMD EPYC cores of family 25 and 125 GiB, and run nothing else. Their hosts are shared,
so speed varies. Every run has a fresh `--seed`, and so a topology of its own. Cells give the range, with the number of
samples in brackets. A target counts as met only if the worst sample meets it.

From 200 routers up, the lab [gives each daemon a niceness](../docs/lab.md#run) by its number of sessions.
`--equal-shares` turns that off, and `--plain` turns route groups off.

### The realistic table

```sh
kestrel-lab generate mesh --routers 2400 --prefixes 900000 \
    --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 \
    --cut small,carrier,large,partition --rounds 3 --churn 10 --churn-seconds 4 --brief
kestrel-lab run mesh
```

The default is that run and one of seven rounds without partitions. Neither had a healthy reset, a false suspicion or a
withdrawal of last resort. The last two columns are one round each, on a host that kept the cores waiting 4 to 9% of the
time, and before the last tuning of the hold on loss. Both [failed](#what-failed-then).

| clean after, s | target | default | verdict | `--equal-shares` | `--plain` |
| --- | --- | --- | --- | --- | --- |
| cut of a member with up to 1% | 1.0 | 0.72 to 1.01 (10) | **missed** at worst | 0.74 | 0.88 |
| cut of the largest carrier | 1.0 | 0.98 to 1.56 (10) | **missed** | 2.15 | 7.06 |
| cut of a member with 10% | 1.0 | 1.09 to 1.71 (10) | **missed** | 2.15 | 4.51 |
| a member's return | | 0.63 to 3.39 (30) | | 0.93 to 4.97 | 0.74 to 13.0 |
| a partition of 3 members in 13 | 1.5 | 4.94 to 5.52 (3) | **missed** | 11.6 | 20.6 |
| its heal | 4 | 9.37 to 11.7 (3) | **missed** | 18.1 | 35.1 |
| cold start | 12 | 25.3 to 33.0 (2) | **missed** | 56.8 | 67.1 |
| peak memory of all daemons, GiB | 36 | 47.6 to 48.6 (2) | **missed** | 47.3 | 44.7 |

| by default | detection, s | repair, s | CPU until clean, s | harm, router-seconds | longest gap, s |
| --- | --- | --- | --- | --- | --- |
| member with up to 1% | 0.36 to 0.63 | 0.22 to 0.43 | 10 to 17 | up to 0.06 | 0.32 |
| largest carrier | 0.44 to 0.68 | 0.49 to 1.11 | 23 to 40 | 5.7 to 41 | 1.2 |
| member with 10% | 0.37 to 0.59 | 0.61 to 1.34 | 28 to 46 | up to 0.12 | 0.98 |
| partition | 0.98 to 1.56 | 3.85 to 3.96 | 146 to 157 | 194 to 362 | 4.9 |
| heal | | | 289 to 361 | up to 0.85 | 6.3 |
| cold start | | | 788 to 1,026 | | |

**The bottleneck is the processors**, at 75 daemons a core. Except for a small member's cut, the CPU time
divided by 32 is most of the time until clean.

### The tidy table

The same command without its second line, for six rounds. Every promise held, with no healthy reset, false suspicion
or withdrawal of last resort.

| clean after, s | target | measured (6) | verdict |
| --- | --- | --- | --- |
| cut of a member with up to 1% | 2.5 | 0.39 to 0.65 | met |
| cut of the largest carrier | 2.5 | 0.76 to 0.94 | met |
| cut of a member with 10% | 2.5 | 0.53 to 0.78 | met |
| a member's return | | 0.96 to 2.13 (18) | |
| a partition | 8 | 1.70 to 2.10 | met |
| its heal | | 4.41 to 5.73 | |
| cold start | | 20.7 (1), in 38.5 GiB | |

### What failed then

| run | what failed |
| --- | --- |
| 2,400 realistic, `--equal-shares` | the hold timer of one healthy internal session expired. The promises held |
| 2,400 realistic, `--plain` | promise 2, with 165,409 late routes, and 33 million withdrawals of last resort in the partition; promise 3, by the cold start; one healthy session was reset |
| 600 realistic, version 0.1.0, all three seeds | promise 2, with 153,000 to 1.6 million late routes; two also promise 3, by the cold start |

## Before 17d5fc66

2,400 daemons on 32 idle cores, as medians and ranges of three runs in turn, in seconds:

| event | commit 171a792d | 0.3.1 (6396996) |
| --- | --- | --- |
| a small member is cut off | 0.60 (0.55–0.63) | 0.89 (0.77–0.95) |
| a large member is cut off | 0.62 (0.62–0.76) | 2.13 (1.48–2.55) |
| the largest carrier is cut off | 0.97 (0.94–1.00) | 3.48 (3.32–3.51) |
| a partition | 2.51 (2.37–2.56) | 13.0 (12.5–13.0) |
| the partition heals | 3.53 (3.46–3.79) | 8.14 (8.08–8.69) |
| a cold start | 14.6 (14.6–14.9) | 20.9 (20.3–23.5) |

One router on 8 cores of a busy machine, as medians of three runs:

| scenario | commit 95802933 | 0.3.1 (6396996) | BIRD 3.4.0 | FRR 10.7.1 |
| --- | --- | --- | --- | --- |
| one full table to one customer | 0.30 s, 37 MiB | 0.23 s, 35 MiB | 3.1 s, 263 MiB | 11.5 s, 954 MiB |
| four full tables to 36 customers | 2.6 s, 114 MiB | 2.0 s, 112 MiB | 76 s, 647 MiB | 41 s, 2,038 MiB |
| then a customer reconnects | 0.18 s | 0.24 s | 2.6 s | 7.0 s |
| then the best provider fails | 0.75 s | 0.58 s | 20 s | 17 s |
| a route server: 200,000 prefixes among 600 clients | 0.92 s, 74 MiB | 0.81 s, 54 MiB | no result | 24 s, 1,038 MiB |
