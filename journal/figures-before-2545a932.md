# The manual's figures before 2545a932

These were the manual's figures until [one commit was measured again](figures-of-2545a932.md). They come from many commits and machines, and some of those commits were rebased away.

## Many daemons

[The lab](../docs/lab.md) gives every daemon 900,000 prefixes. Times run from the event until the last router is right, and include detection.

```sh
kestrel-lab generate mesh --routers 2400 --prefixes 900000 --churn 10 --churn-seconds 4 \
    --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 \
    --cut carrier,partition --brief --seed 9643
kestrel-lab run mesh
```

These are 2,400 daemons on 32 cores, with the two commits taking turns. A cell has the median and range of three runs, in seconds. No promise was broken.

| event | commit 1c40577d | 0.4.0 (e0211dd8) |
| --- | --- | --- |
| the largest carrier is cut off | 2.1 (1.4–2.4) | 1.9 (1.4–2.7) |
| it returns | 1.0 (0.9–1.4) | 1.0 (0.9–1.5) |
| a partition | 5.7 (3.8–5.7) | 4.4 (4.4–5.9) |
| the partition heals | 4.5 (4.0–5.4) | 7.3 (7.1–7.3) |
| a cold start | 15.6 (15.0–20.3) | 20.2 (18.4–23.0) |

The hypervisor took 4 to 26% of the cores in the new commit's two slower cuts and partitions, and about 1% at most in the old one's. [The journal](where-the-time-goes.md#with-more-patience-under-overload) has each run.
Both commits peak at 46 to 47 GiB in all. The bottleneck is CPU time. The topology matters too: with other seeds, version 0.4.0 took 0.7 to 1.7 s for the carrier's cut.

### Beside the first version

The tag `baseline` is the first working version. Each commit ran the scenario above with its own lab, but with `--routers 1000 --cut carrier,large --seed 9451` and without `--brief`.
The baseline had `--bfd`, since it otherwise waits for the hold timer. Cells are again medians and ranges of three runs in turn on 32 cores.

| | commit 13127444 | baseline (fdfec6d) |
| --- | --- | --- |
| the largest carrier is cut off | 0.47 s (0.44–0.68) | 4.2 s (4.1–4.6) |
| a large member is cut off | 0.47 s (0.43–0.49) | 5.7 s (5.5–7.1) |
| a cold start | 5.6 s (5.3–6.1) | 41 s (36–43) |
| peak memory | 18 GiB | 40 GiB |

### Up to 5,000 daemons

[A plot](growth.svg) shows how the times grow from 600 to 5,000 daemons.

These runs are of commit 09b65b74 with seed 9411, on 32 cores. With 5,000 daemons, the medians of three runs are 2.4 s for the carrier's cut, 6.9 s for a partition and 40 s for a cold start.
They need 106 GiB, and broke no promise. Each smaller size ran once.

### Harder topologies

These meshes each had 8 AMD EPYC cores, beside other work on the same machine. Cells give the worst run, in seconds. The last column covers promises 2 and 3.
The rows with one run are of commit 6ccd5251, and the others of d2d34dd2. Those with three runs also have the fixes of f08b8d9a. `test_thousand_daemons.py` has the options, and [the journal](crowded-deadlines.md) has the runs.

| topology | daemons | runs | cold start | partition | heal | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| `--shape dense` | 1,000 | 3 | 37 | 13 | 9.4 | none |
| `--multi-origin 0.1` | 600 | 2 | 29 | 6.5 | 8.6 | none |
| | 1,000 | 3 | 49 | 11 | 13 | none |
| the same, with further origins for some prefixes | 600 | 2 | 41 | 7.8 | 7.5 | none |
| | 1,000 | 3 | 59.9 | 12 | 12 | none |
| `--plain` (standard BGP) | 600 | 2 | 30 | 12 | 18 | none |
| | 1,000 | 3 | 54 | 18 | 34 | **2, in every run** |
| a chain of filtering ASes, with 100,000 prefixes | 400 | 2 | 12 | 13 | 18 | none |
| | 1,000 | 1 | 36 | 59 | 92 | **2 and 3** |

Daemons now [put a failed link's routes first](../docs/output.md#on-an-overloaded-host) on such hosts. These later runs had four meshes side by side on 32 cores, and [the journal](giving-way.md) has them all. Promise 2 allows the last lost route 14 s.

| topology | daemons | partitions | last lost route | cold start | heal | promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| `--shape dense` | 1,000 | 2 | 11.6 | 40 | 11 | none |
| further origins for some prefixes | 1,000 | 2 | 10.6 | 67 | 17 | **3, in the cold start** |
| `--plain` | 1,000 | 9 | 14.4 | 62 | 32 | **2 in four partitions, and 3 in one cold start** |
| a chain of filtering ASes | 600 | 2 | 10.6 | 26 | 33 | none |
| | 1,000 | 1 | 12.7 | 66 | 88 | **3** |

A dense cold start of 1,000 daemons [occasionally resets a healthy session](bugs/564-a-dense-start-resets-a-session.md).
With commit f107db70, 600 daemons with a real table of 2015 started in 11 s and kept the promises.

**With commit 1c40577d, chains of 1,000 daemons on 8 cores can break promise 3.** A cold start took 64 s without filters, and 57 and 71 s with them. A dense mesh took 49 s.
These are [single runs](where-the-time-goes.md#deep-chains-break-promise-3), side by side on a host that lost up to 14% to its hypervisor. The chain without filters took 24 s with commit f107db70, on another host.

## Many machines

These are single runs of commit 95802933, with 1,000 daemons on 12 machines of 2 cores and 8 GiB. The machines are in two sites, with a round trip of 40 ms and 0.1% loss.
Such machines' speeds vary by up to a factor of two. Cells are seconds until the last router is right.

| topology | cold start | a member's cut | partition | heal | promises |
| --- | --- | --- | --- | --- | --- |
| tiered | 20 | 1.4–1.8 | 2.8 | 4.7 | held, but two working links were suspected |
| dense | 42 | 3.2–3.9 | 6.7 | 8.3 | held |
| chain | 21 | 2.2–5.7 | 11 | 13 | held |
| tiered, in standard BGP | 57 | 3.3–12 | 21 | over 43 | **2 broken**, the others not confirmed |

The loss of a machine during a cut took about 3 s, and its restart 15 s. Splitting the sites took 4.2 s, and joining them 5.6 s.

**10,000 daemons on 50 such machines break promises 2 and 3.** In [one run](where-the-time-goes.md#10000-daemons-with-longer-windows) of commit 1c40577d, the cold start took 142 s, a carrier's cut 11 s, a partition 54 s and its heal about 100 s. The loss of a machine during a cut took 25 s.
Commit e0211dd8 took 195, 7.8, 41 and 54 s on other machines. With 2,000 daemons on ten machines, a partition or a heal takes 17 to 25 s and keeps promise 2, but the cold start takes 90 s. A machine that loses a quarter or more of its time to the hypervisor can reset sessions.
[The journal](many-machines.md) has the commands.

## One router beside BIRD and FRR

`kestrel-bench` feeds each router the same routes in standard BGP, and times it until every receiver has every route. A full table has 900,000 IPv4 prefixes, and no kernel table is written.
[Its README](../bench/README.md) has each router's settings.

```sh
make test-programs
taskset -c 0-7 build/bin/kestrel-bench --runs 3 --seed 1 --kestrel build/bin/kestreld \
    --bird3 BIRD3/bird --frr FRR/bgpd transfer border route-server
```

Cells are medians of three runs on 8 cores. The two Kestrels took turns on an idle machine. BIRD and FRR are the builds of Debian unstable, and ran at another time, beside other work.

| scenario | commit 17d5fc66 | 0.3.1 (c543695c) | BIRD 3.4.0 | FRR 10.7.1 |
| --- | --- | --- | --- | --- |
| one full table to one customer | 0.28 s, 38 MiB | 0.25 s, 35 MiB | 3.1 s, 263 MiB | 11.5 s, 954 MiB |
| four full tables to 36 customers | 2.5 s, 117 MiB | 2.3 s, 116 MiB | 76 s, 647 MiB | 41 s, 2,038 MiB |
| then a customer reconnects | 0.22 s | 0.24 s | 2.6 s | 7.0 s |
| then the best provider fails | 0.91 s | 0.49 s | 20 s | 17 s |
| a route server: 200,000 prefixes among 600 clients | 0.95 s, 75 MiB | 0.84 s, 56 MiB | no result | 24 s, 1,038 MiB |

A run had 200 s for all scenarios, and BIRD's ran out in the last. A single Kestrel router loads about 10% more slowly than version 0.3.1, and takes nearly twice as long to fail over.
A [memory limit](../docs/limits.md#memory) of 200 MiB makes that border take 1.5 times as long, and that route server three times ([the runs](output-within-a-limit.md#what-it-cost)).

## Many customers with their own rules

```sh
PYTHONPATH=tests/system:bench /usr/bin/python3 -m large FOLDER transit --data DATA \
    --clients 500 --rules filter --steps drop export --cores 0-7 --their-cores 8-11
```

A router has four full tables and 500 customers, who each reject one AS. It ran on 8 quiet cores, in turn with version 0.4.0. [The journal](shared-encodings.md) has other rules and sizes.

| seconds | commit 3c5d456b, three runs | 0.4.0 (e0211dd8), two runs |
| --- | --- | --- |
| every customer has its table | 9.4 to 11.5 | 44 to 69 |
| a provider fails | 3.8 to 5.2 | 30 to 40 |
| a reload changes every rule | 2.6 to 2.8 | 85 to 108 |

With `reflector --clients 200 --add-path`, a router on two busy cores takes 10 to 11 s and 128 MiB, where 0.4.0 takes 58 s and 5 GiB.
With `server --feeds 2000 --add-path` it takes 9 to 10 s and 162 MiB ([the runs](path-groups.md)).

## A large exchange

```sh
PYTHONPATH=tests/system:bench taskset -c 4-7 /usr/bin/python3 -m exchange \
    route-server FOLDER --cores 0-3 --neighbor-threads 4
```

This plays 1,000 members on 2,000 sessions, with 450,000 prefixes, IRR lists and RPKI. The router had four cores of a 32-core machine, while other runs used the rest.
A cell has the median and range of three runs, in seconds. The code is commit 90613121 with the four commits that end at e134701d.

| event | time | slowest unrelated change |
| --- | --- | --- |
| members connect over 60 s, timed from the last (`--stagger 60`) | 0.06 (0.04–0.09) | 0.07 (0.07–0.08) |
| all connect at once | 4.00 (3.99–4.04) | 1.4 (1.3–1.8) |
| the same, with an export rule for each (`--export path`) | 4.2 (3.9–4.2) | 1.9 (1.4–3.0) |
| 50 members return | 1.25 (1.23–1.32) | 0.18 (0.10–0.20) |
| the three largest drop | 0.68 (0.60–0.70) | 0.17 (0.13–0.17) |
| the same, with `--members 2000` | 1.1 (1.1–1.3) | 0.26 (0.26–0.30) |
| a reload changes 40 lists | 0.62 (0.52–0.62) | 0.14 (0.12–0.16) |

With 200 members, Kestrel loads in 1.2 s and 128 MiB. BIRD 3.4.1 took 225 s and 636 MiB, at another time and also under load. [The journal](many-neighbors.md) has the other runs.

## Packets lost in a failure

A router with `[fib]` has a full table from each of two providers. Kestrel's cells are ranges of three runs of commit 95802933, on 8 cores and Linux 6.18.
The others were recorded by commit b6e86bf on Linux 7.3, and those of the last row on a busy machine.

```sh
PYTHONPATH=tests/system:bench /usr/bin/python3 -m forwarding failover    # or other-make, or install
```

| packets are lost for | Kestrel | BIRD 2.19.2 | FRR 10.7.0 |
| --- | --- | --- | --- |
| a silent provider, after detection | 13–16 ms | 11.6–12.4 s | not run |
| a provider that withdraws its table | 54–82 ms | 10–12 s | 23–30 s |

At commit b6e86bf, filling the kernel's table took 7.6 to 7.9 s, of which Linux itself needs about 7.
