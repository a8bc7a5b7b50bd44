# The figures of 2545a932

The manual's figures came from 13 commits and as many machines, and some tables conflicted. So one commit was measured again, in turn with the release e0211dd8, on virtual machines with 32 AMD EPYC cores and 128 GiB that ran nothing else.
[The manual](../docs/benchmarks.md) has the commands, and [figures/](figures) has every run. None was left out. What was not repeated is in [the earlier figures](figures-before-2545a932.md).

```sh
python3 bench/plot.py journal/figures/mesh.csv > docs/many-daemons.svg
python3 bench/plot.py journal/figures/makes.csv transfer border "border: resend" "border: failover" \
    "route server" > docs/one-router.svg
```

## Where the time goes among 2,400 daemons

These runs are in `mesh-2545a932.csv`. [Later ones](#the-2400-again-at-74389665) replace them in the manual.

The lab of 2545a932 ran both daemons, on Linux 6.18, with a fresh seed for each pair. Every run kept all five promises, with no reset, false suspicion or last resort. Memory was 46.5 to 46.7 GiB, against 47.0 to 47.4.
Cells are medians for 2545a932, each column by itself. Shares are percentages up to the 90%, the kernel's includes sending, and no time went to disks. [The limits](where-the-time-goes.md#how-the-limits-are-counted) leave out detection.

| event | limit, s | half | 90% | last | CPU-s | cores: computing / kernel / idle / stolen | a daemon waits for a core / sleeps | the last router's seconds: detection / redial / hold / a core | turns | million prefixes sent / fewest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 16.73 | 17.41 | 17.66 | 535 | 70 / 27 / 2 / 1 | 74 / 25 | 0 / 0.8 / 0 / 16 | 312 | 5611 / 4365 |
| carrier's cut | 0.09 | 1.39 | 1.61 | 1.71 | 46 | 48 / 32 / 12 / 0 | 58 / 41 | 0.85 / 0 / 0.06 / 0.76 | 95 | 815 / 619 |
| carrier's return | 0.09 | 0.99 | 1.09 | 1.16 | 27 | 48 / 23 / 29 / 2 | 29 / 70 | 0 / 0.47 / 0 / 0.62 | 63 | 841 / 704 |
| large member's cut | 0.07 | 1.25 | 1.34 | 1.55 | 39 | 52 / 36 / 12 / 1 | 69 / 30 | 0.43 / 0 / 0 / 0.95 | 113 | 451 / 443 |
| large member's return | 0.07 | 0.62 | 0.7 | 0.76 | 16 | 48 / 23 / 29 / 0 | 52 / 47 | 0 / 0.22 / 0 / 0.44 | 33 | 1335 / 449 |
| partition | 0.48 | 3.37 | 3.57 | 3.7 | 108 | 72 / 22 / 5 / 1 | 77 / 22 | 2.1 / 0 / 0.18 / 1.72 | 109 | 3637 / 2726 |
| heal | 0.48 | 4.41 | 4.54 | 4.72 | 141 | 76 / 22 / 2 / 0 | 81 / 18 | 0 / 0.03 / 0.2 / 4.27 | 143 | 5195 / 3437 |
| a router's crash | 0.08 | 0.58 | 0.8 | 0.96 | 26 | 66 / 28 / 5 / 1 | 60 / 38 | 0.04 / 0 / 0 / 0.72 | 59 | 651 / 536 |
| its restart | 0.08 | 0.53 | 0.6 | 0.73 | 16 | 56 / 25 / 16 / 1 | 42 / 57 | 0 / 0.03 / 0 / 0.4 | 47 | 601 / 570 |

| seconds, e0211dd8 → 2545a932 (% stolen) | seed 41871 | 41872 | 41873 |
| --- | --- | --- | --- |
| cold start | 26.24 (3) → 18.94 (4) | 18.48 (1) → 17.66 (1) | 18.75 (1) → 13.07 (0) |
| carrier's cut | 2.08 (10) → 1.71 (8) | 1.86 (1) → 1.82 (0) | 1.31 (1) → 1.2 (0) |
| carrier's return | 2.26 (10) → 1.16 (10) | 1.4 (1) → 1.29 (2) | 0.95 (0) → 0.83 (0) |
| large member's cut | 2.27 (4) → 2.63 (12) | 1.73 (1) → 1.55 (1) | 1.07 (0) → 1.45 (0) |
| large member's return | 1.46 (3) → 0.87 (13) | 0.68 (1) → 0.67 (0) | 0.68 (0) → 0.76 (0) |
| partition | 4.76 (6) → 4.22 (3) | 4.62 (1) → 3.7 (1) | 3.98 (0) → 3.65 (0) |
| heal | 7.76 (6) → 5.09 (2) | 6.13 (1) → 4.54 (0) | 8.11 (0) → 4.72 (0) |
| a router's crash | 1.53 (3) → 1.06 (2) | 1.87 (1) → 0.96 (0) | 1.11 (0) → 0.74 (1) |
| its restart | 1.93 (10) → 0.73 (1) | 1.05 (1) → 0.84 (1) | 1.44 (0) → 0.64 (0) |

**The machine is busy, and the tails are short.** The last router finished at most 0.31 s after the 90%. It never ran for more than 0.2 s, so it was last because it waited for a core, or for detection.

**The partition has not become slower.** [An earlier comparison](where-the-time-goes.md#with-more-patience-under-overload) gave 4.4 → 5.7 s, with steal in the slow runs. Here it is 8 to 20% faster in every pair. That scenario also had `--brief`, so the two are not identical.

**The large member's cut has become dearer.** It takes 14 to 44% more CPU time for the same 4.2 million messages, and half of the routers finish later in every pair. Its last router is later in two pairs of three.
The kernel's share rose from 28–30% to 32–36%. These runs were not profiled. In the carrier's cut, too, the half is later in every pair, although the last router is earlier.

| target, s | median | what stands in the way | the measurement |
| --- | --- | --- | --- |
| cold start, 8 | 17.7 | The cost of each route | 535 CPU-s are 16.7 s of every core. Routers send only 1.3 times the fewest prefixes |
| worst cut, 0.6 | 1.8 | Detection, and the cost of small messages | The carrier's last link is detected after 0.4 to 0.9 s. The cuts' 30 to 65 CPU-s are 0.9 to 2 s of every core, a third of it in the kernel |
| partition, 1.5 | 3.7 | The cost of each route, and detection on busy cores | 108 CPU-s are 3.4 s of every core. The last link is detected after 1.8 to 2.1 s |
| heal, 2 | 4.7 | The cost of each route | 141 CPU-s are 4.4 s of every core, for 1.5 times the fewest prefixes |

## The 2,400 again, at 74389665

Several fixes followed 2545a932. One stops daemons from counting the host's processes again at the start of each repair, which was the suspect for the dearer cuts. So the main job ran again, on another machine and with the seeds 74631 to 74633, and **the manual gives these figures.**
The commit that was built is 187dcdf9, whose sources are those of 74389665. Every run kept all five promises, with no reset, false suspicion or last resort, and under 1% was stolen. Memory was 45.9 to 46.5 GiB, against 46.3 to 47.3.

| event | limit, s | half | 90% | last | CPU-s | cores: computing / kernel / idle | a daemon waits for a core / sleeps | the last router's seconds: detection / redial / hold / a core | million prefixes sent / fewest | last in each pair, e0211dd8 → 74389665 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 14.6 | 15.14 | 15.3 | 471 | 72 / 26 / 2 | 76 / 22 | 0 / 0.14 / 0.13 / 14.85 | 5888 / 4280 | 20.64 → 15.57; 17.01 → 15.15; 16.65 → 15.3 |
| carrier's cut | 0.06 | 0.73 | 0.85 | 0.95 | 23 | 51 / 29 / 20 | 50 / 49 | 0.51 / 0 / 0 / 0.31 | 498 / 340 | 1.32 → 0.93; 1.72 → 0.95; 2.14 → 1.06 |
| carrier's return | 0.06 | 0.89 | 0.92 | 0.96 | 15 | 35 / 15 / 50 | 15 / 84 | 0 / 0.58 / 0 / 0.3 | 537 / 419 | 1.54 → 0.99; 1.05 → 0.96; 0.89 → 0.94 |
| large member's cut | 0.07 | 0.79 | 0.86 | 0.96 | 23 | 50 / 27 / 24 | 59 / 40 | 0.39 / 0 / 0 / 0.45 | 453 / 442 | 2 → 0.98; 0.96 → 0.96; 1.88 → 0.83 |
| large member's return | 0.07 | 0.68 | 0.73 | 0.8 | 16 | 41 / 17 / 42 | 43 / 56 | 0 / 0.27 / 0 / 0.46 | 1220 / 438 | 1.08 → 0.8; 1.66 → 0.86; 0.22 → 0.38 |
| partition | 0.4 | 3.06 | 3.16 | 3.51 | 99 | 75 / 18 / 6 | 73 / 26 | 1.38 / 0 / 0.18 / 1.79 | 2911 / 2216 | 4.13 → 3; 3.65 → 3.62; 4.53 → 3.51 |
| heal | 0.4 | 3.32 | 3.5 | 3.66 | 108 | 79 / 18 / 3 | 77 / 22 | 0 / 0.08 / 0.14 / 3.13 | 4449 / 2768 | 5.25 → 3.54; 6.65 → 3.66; 5.12 → 4.14 |
| a router's crash | 0.08 | 0.57 | 0.75 | 0.84 | 23 | 68 / 27 / 5 | 60 / 38 | 0.04 / 0 / 0 / 0.64 | 659 / 562 | 1.49 → 0.84; 1.23 → 0.79; 1.66 → 0.87 |
| its restart | 0.08 | 0.58 | 0.67 | 0.78 | 20 | 61 / 27 / 11 | 48 / 51 | 0 / 0.03 / 0 / 0.55 | 633 / 601 | 1.46 → 0.78; 1.15 → 0.81; 1.12 → 0.71 |

**The cuts are no longer dearer.** The large member's took 20 to 24 CPU-s, against 22 to 38. The fixes were not measured one by one. In the cuts, the last router is earlier than with e0211dd8 mainly because the tail has gone, and the half is about the same.
The large member's return is later for half of the routers in every pair, 0.30 to 0.75 s against 0.16 to 0.36.

**Every target is still missed, for the same reasons.** The cold start's 471 CPU-s are 14.7 s of every core, against a target of 8. The partition's 99 are 3.1 s against 1.5, and the heal's 108 are 3.4 s against 2.
The worst cut takes 0.96 to 1.06 s against 0.6. Detection takes 0.35 to 0.58 s of a cut, and its 20 to 28 CPU-s are 0.6 to 0.9 s of every core.

## Beside the first version

fdfec6d cannot generate a partition, but its lab can play one. So the lab of 2545a932 wrote each scenario (`--generator`), and each commit's own lab ran it. The first version had `--bfd`, and its lab does not say where the time goes or look for false suspicions.

**With 2,400 daemons, the first version was stopped after 380 s.** Its partition had taken 73 s, which breaks promise 3, and a healthy session had been reset. The size was then halved, and nothing between the two was tried.
With 1,200 it broke promise 2 in every run, with 0.3 to 1.0 million late withdrawals, and needed 48.3 to 50.7 GiB. 2545a932 kept all five promises in 22.3 to 22.4 GiB, and no time was stolen. Neither reset a healthy session.
Its cold start sends 4 to 5 million messages, against 677 to 726 million. [The file](figures/first-version.csv) has every event.

## One large router

The table is the real one, so these loads have no seed. To save time, four loads of e0211dd8 ran side by side, with two cores for each router and two for its neighbors, beside BIRD and FRR.
Those of 2545a932 ran two at a time, with eight and four cores. The old routing thread was busy for over 80% of each step, so more cores would hardly have helped it, but the busier machine probably cost it something.
The machine's cores waited 526, 50 and 1 s for their host in the three old rounds, and at most 4 s in the new ones. **So the third round gives the fairest ratios.**

| load and step | target, s | 2545a932, three rounds | its routing thread's CPU-s | e0211dd8, three rounds | met in |
| --- | --- | --- | --- | --- | --- |
| filter: load | 5 | 6.12; 4.54; 4.82 | 4.4 | 109.93; 66.67; 58.12 | 2 of 3 |
| filter: drop | 3 | 2.55; 2.15; 2.26 | 2.1 | 50.43; 48.06; 33.4 | 3 of 3 |
| filter: export | 3 | 4.17; 2.88; 3.04 | 3 | 124.7; 80.43; 90.66 | 1 of 3 |
| tag: load | 6 | 6.16; 4.68; 4.97 | 4.5 | 109.49; 75.49; 56.9 | 2 of 3 |
| tag: drop | 2.5 | 2.33; 1.84; 1.85 | 1.7 | 30.44; 29.65; 21.13 | 3 of 3 |
| reflector: load | 5 | 9.04; 6.72; 6.87 | 6.4 | 30.29; 29.79; 23.64 | 0 of 3 |
| reflector: drop | 2.5 | 3.27; 2.34; 2.47 | 2.3 | 13.41; 8.74; 9.88 | 2 of 3 |
| stagger: after the last call | 1 | 0.43; 0.29; 0.28 | 29.4, from the first call | 76.64; 57.14; 39.58 | 3 of 3 |
| reflector-paths: load | 6 | 8.77; 6.58; 6.21 | 6.4 | 57.19; 56.03; 37.35 | 0 of 3 |
| server-paths: load | 7 | 6.47; 5.24; 6 | 5.9 | 109.36; 60.68; 47.2 | 3 of 3 |
| server-tag: load | 5 | 4.44; 3.66; 3.08 | 3.3 | 71.53; 52.91; 53.1 | 3 of 3 |
| collector: load | 5 | 18.45; 14.82; 14.48 | 14.4 | 38.17; 28.12; 33.02 | 0 of 3 |
| providers: load | 20 | 19.12; 14.9; 15.43 | 15.4 | 38.5; 29.02; 31.38 | 3 of 3 |
| small-reflector: load | 0.16 | 0.44; 0.43; 0.3 | 0.4 | 3.05; 1.76; 1.93 | 0 of 3 |
| server-filter: export | 0.4 | 2.52; 1.8; 2.06 | 1.8 | 14.4; 11.63; 11.35 | 0 of 3 |
| ipv6: load | 6 | 6.41; 5.55; 5.27 | 5.1 | not run | 2 of 3 |
| ipv6: drop | 2.5 | 2.26; 2.03; 2.23 | 2.1 | not run | 3 of 3 |
| prefix: load | 5 | 6.11; 5.16; 5.37 | 4.9 | not run | 0 of 3 |
| prefix: drop | 3 | 2.73; 2.15; 2.24 | 2.1 | not run | 3 of 3 |
| community: load | 5 | 6.88; 5.55; 5.87 | 5.4 | not run | 0 of 3 |
| community: drop | 3 | 4.29; 3.41; 3.72 | 3.6 | not run | 0 of 3 |

Every miss has the same cause: the routing thread's CPU time is nearly the whole step. The writers and the neighbors have cores to spare.
The drop with rules on communities takes 3.7 s, against 2.3 s with rules on paths. In `stagger`, the timed changes include the wait for clients that have not called yet.
The slowest 1% of unrelated changes miss their 0.1 s in the route servers' loads (0.15 to 0.26 s), and in two of the reflector's three drops (0.20 and 0.24 s).
rustbgpd publishes 0.32 s for a load like `small-reflector`, and 0.8 s for a reload like that of `server-filter`. It was not run here. The aim was half of each, and both are missed.

## Beside BIRD and FRR

BIRD 3.4.0 and FRR 10.7.1 were unpacked from Debian unstable with its libraries, and started through its loader. In each round, both Kestrels and then FRR ran on eight cores, and BIRD on eight others, while e0211dd8's large loads used the other 16.
So all four shared a busy machine, and the first round lost most to the hypervisor. On a quiet machine, an earlier commit's border took 2.5 s. BIRD's route server was stopped after 140 s in each round.

**The border's failover misses its target of 0.4 s,** at 0.71 to 1.03 s. These runs do not say why. The transfer and the route server are 2 to 25% slower than with e0211dd8, in every pair, which misses the aim that nothing gets slower.
