# Where the time goes, at e0211dd8

**On one crowded machine the daemons compute, and on many machines they mostly wait.** On one machine, the large events take 5 to 15 times their limit, with nearly every core busy and a short tail. So each daemon needs less to do.

Two sources are kept apart here. *The study* sampled `/proc` with a script beside the lab. *The lab's runs* were made later, with the measurement that is now [part of the lab](../src/lab/README.md#where-the-time-goes). All ran e0211dd8's daemon.

```sh
kestrel-lab generate mesh --seed 7107 --routers 2400 --members 600 --prefixes 900000 \
    --set-size 6.5 --heavy-tail --ipv6 0.2 --multi-origin 0.02 --churn 10 --churn-seconds 4 \
    --cut small,carrier,large,partition --brief
kestrel-lab run mesh --kestreld OLD/kestreld --time-svg time.svg
```

## How the limits are counted

They are estimates, and not measurements. The study allowed a daemon 40 ms for a cold start: 2.9 MiB of information received, hashed and sent, a cold cache line for each prefix, and the empty daemon.
It allowed 1 ms for a member's cut or return, and 5 ms for a partition or heal, and spread that over all cores. It added 0.4 s for detection, and 0.06 s for three crossings between two sites.

The lab counts the routes that must change and the session ends that must send, from the two stable states. It charges the study's unit costs: 10 ns for a route, 44 ns in a cold start, and 20 µs for a send.
It adds nothing for detection, which is Kestrel's choice and not the hardware's.

## 2,400 daemons on one machine of 32 cores

### The lab's runs

Cells are medians of three runs, and every run kept the promises in under 47 GiB. Shares are percentages up to the 90%, and no time went to disks or the hypervisor. The kernel's share includes sending.
Prefixes are in millions, announced or withdrawn, and those sent include churn.

| event | limit, s | half | 90% | last (range) | CPU-s | cores: computing / kernel / idle | a daemon runs / waits for a core / sleeps | turns | prefixes sent / fewest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 15.6 | 15.8 | 16.1 (15.8–16.9) | 494 | 78/21/1 | 1/91/7 | 255 | 8,039 / 4,455 |
| small member's cut | 0.013 | 0.46 | 0.52 | 0.65 (0.59–0.70) | 13 | 34/26/40 | 1/41/58 | 48 | 63 / 46 |
| its return | 0.013 | 0.82 | 0.88 | 0.99 (0.71–1.13) | 8 | 14/13/73 | 0/13/86 | 28 | 134 / 48 |
| carrier's cut | 0.069 | 0.66 | 0.79 | 0.90 (0.86–1.34) | 21 | 52/23/25 | 1/51/48 | 52 | 619 / 427 |
| its return | 0.068 | 1.04 | 1.14 | 1.43 (1.27–2.40) | 26 | 39/15/46 | 1/21/79 | 92 | 883 / 517 |
| large member's cut | 0.074 | 0.71 | 0.81 | 1.00 (0.92–1.08) | 21 | 51/24/25 | 1/59/40 | 55 | 443 / 428 |
| its return | 0.073 | 0.50 | 0.58 | 0.63 (0.60–0.88) | 13 | 49/21/30 | 1/48/51 | 31 | 1,247 / 430 |
| partition | 0.42 | 3.63 | 3.87 | 4.23 (4.02–4.46) | 117 | 72/24/5 | 1/71/27 | 227 | 3,318 / 2,365 |
| heal | 0.42 | 6.04 | 6.10 | 6.43 (6.18–8.12) | 190 | 71/27/1 | 1/89/10 | 351 | 6,076 / 3,018 |

Three more runs, on a slower host, had the final rule for what the last router waited for. These are the seconds of the one that lost least to its hypervisor.

| event | last | detection | redial | hold | a core | own work | unknown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 19.01 | 0 | 0.32 | 0 | 17.69 | 0.21 | 0.79 |
| small member's cut | 0.72 | 0.40 | 0 | 0 | 0.19 | 0.01 | 0.12 |
| its return | 0.83 | 0 | 0.53 | 0 | 0.18 | 0 | 0.12 |
| carrier's cut | 1.17 | 0.47 | 0 | 0 | 0.33 | 0.01 | 0.35 |
| its return | 1.11 | 0 | 0.39 | 0 | 0.52 | 0.01 | 0.19 |
| large member's cut | 1.31 | 0.42 | 0 | 0 | 0.47 | 0.01 | 0.41 |
| its return | 1.34 | 0 | 0.41 | 0 | 0.39 | 0.01 | 0.53 |
| partition | 4.82 | 1.58 | 0 | 0.42 | 2.77 | 0.05 | 0 |
| heal | 6.93 | 0 | 0.05 | 0 | 6.29 | 0.10 | 0.49 |

The last router did 0.4 to 3.4 times the mean work, but never ran for more than 0.23 s. It was last because it waited for others.
The unknown tails of the cuts may be holds. The lab asks a crowd nothing for 1.5 s after a fault, so it cannot see them.

### The study

Medians of three runs. Its cores are computing / kernel / idle / stolen, and the column c543695c is that commit's last router.

| event | limit, s | half | 90% | last (range) | c543695c | CPU-s | cores | a daemon runs / waits for a core / sleeps | turns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 3.0 | 15.9 | 16.0 | 16.1 (15.3–16.5) | 21.1 | 499 | 79/20/1/0 | 1/90/8 | 230 |
| small member's cut | 0.5 | 0.50 | 0.56 | 0.68 (0.68–0.68) | 1.02 | 12 | 30/24/46/0 | 1/28/71 | 33 |
| its return | 0.1 | 1.01 | 1.07 | 1.15 (1.00–2.03) | 1.97 | 9 | 12/11/77/0 | 0/7/92 | 22 |
| carrier's cut | 0.5 | 0.64 | 0.78 | 0.95 (0.94–0.95) | 2.40 | 21 | 52/22/26/0 | 1/47/52 | 45 |
| its return | 0.1 | 1.62 | 2.14 | 3.04 (2.13–3.07) | 2.02 | 40 | 39/20/41/0 | 1/24/76 | 136 |
| large member's cut | 0.5 | 0.72 | 0.81 | 1.05 (0.98–1.76) | 2.39 | 22 | 51/23/26/0 | 1/55/44 | 41 |
| its return | 0.1 | 1.27 | 1.34 | 1.42 (0.49–2.22) | 1.40 | 14 | 21/9/70/0 | 0/15/85 | 29 |
| partition | 0.8 | 3.54 | 3.73 | 3.93 (3.86–4.09) | 13.1 | 114 | 72/24/5/0 | 1/71/28 | 203 |
| heal | 0.4 | 5.84 | 5.88 | 6.41 (6.16–6.63) | 7.96 | 185 | 73/26/1/0 | 1/88/11 | 299 |

### Where they disagree

- The cold start, the cuts, the partition and the heal agree within 8% in their last times. Their shares of the cores agree within 6 points.
- **Returns do not repeat.** The carrier's took 1.43 s against the study's 3.04, and the large member's 0.63 against 1.42. The ranges overlap, and a return depends on when the last redial happens to come.
- The lab counts up to 45% more turns in the cuts, and 11 to 17% more in the large events. The cause was not traced.
- **A partition's last link is detected after 1.6 to 1.8 s,** where the study's limit assumes 0.4 s. The cores are saturated by then.
- The study's 1 ms is too much for a small member, which needs 0.2 ms of each daemon.

## Many machines: the study's figures only

These were not repeated. The lab's merging of hosts is tested on one machine only. The machines have 2 cores and 8 GiB, in two sites with a round trip of 40 ms.

The same 2,400 daemons ran on 100 machines once with 0.1% loss, and once without, which is in brackets. Both runs kept the promises.

| event | limit, s | half | 90% | last | last detection | CPU-s | cores | turns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 0.6 | 7.7 | 8.7 | 9.3 (7.3) | | 766 | 29/40/23/9 | 2,555 |
| small member's cut | 0.5 | 1.05 | 1.17 | 1.53 (2.60) | 0.43 (**2.43**) | 28 | 8/21/66/5 | 197 |
| carrier's cut | 0.5 | 2.64 | 2.73 | 2.97 (2.97) | **2.67 (2.74)** | 72 | 10/19/64/6 | 431 |
| its return | 0.1 | 1.24 | 1.31 | 1.75 (1.57) | | 32 | 9/17/66/8 | 154 |
| large member's cut | 0.5 | 1.26 | 1.37 | 1.74 (1.57) | 0.52 (0.49) | 57 | 15/29/47/9 | 406 |
| partition | 0.6 | 4.59 | 4.75 | 5.13 (5.18) | **3.01 (2.94)** | 309 | 25/32/32/11 | 1,679 |
| heal | 0.2 | 2.14 | 2.44 | 2.90 (2.70) | | 193 | 33/35/24/8 | 918 |

In five of eight cuts, the mesh waited 2.4 to 3.0 s for its last link, which is the detection time of a resting BFD. A daemon took up to ten times as many turns as on one machine.

10,000 daemons in 2,500 members, with seed 7110, ran once on 50 machines with loss. **That run broke promises 2 and 3.** Its limits leave out the cost of four times as many origins.

| event | limit, s | half | 90% | last | ms for a daemon | messages for a daemon | cores | turns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 4 | 133 | 136 | 137 | 644 | 42,000 | 35/47/8/11 | 4,241 |
| carrier's cut | 0.6 | 9.6 | 11.3 | 12.4 | 42 | 1,900 | 27/48/12/13 | 456 |
| its return | 0.2 | 10.2 | 11.7 | 30.0 | 41 | 1,700 | 24/46/19/11 | 393 |
| partition | 1 | 26.8 | 29.6 | 39.2 | 167 | 27,000 | 41/39/10/10 | 943 |
| heal | 0.6 | 67.5 | 70.3 | over 70 | 324 | 39,000 | 44/39/7/11 | 2,149 |

## Building the measurement

- **The kernel's counters, and not the daemon's.** A counter of holds would be exact, but older releases and BIRD have none, and the point is to compare them.
- **Records keep curves,** since a host cannot know when 90% of the whole exchange was done.
- **A wrong guess: that measuring slows a heal.** In three runs in turn, the old lab's heals took 4.6 to 5.0 s, and the new lab's 6.2 to 8.1. A second series had two such heals in each run, and gave 5.6 to 8.8 s and 4.8 to 7.3.
  So heals vary that much by themselves. Over both series, the cold start's median was 19.5 s with the old lab and 18.0 with the new, and the first partition's 4.5 and 4.3. Whole runs take 7 to 9 s longer, mostly after the last check, where the least work is counted. 10,000 daemons were not tried.
- **A long queue is no evidence of waiting for a core.** The first rule blamed the cores for 1.75 s of a return in which they were 56% idle, probably because each churned prefix wakes every daemon at once. The rule now also needs busy cores.
- **A suspect link returns without a change of its session.** At first, most of such a return was unknown. The lab's polls now give a lower bound.
- **Counting the least work needs both states solved again.** Doing that at each check would have changed how long a cut lasts, so it waits for the end of the run.

## After shared encodings, the two small patches and link steps 1 to 3

Commit 6fcb6c51 ran in turn with e0211dd8, three times each, on 32 quiet cores. The mesh is the one above with the fresh seed 8101, and the same lab ran both. Every run kept promises 1 to 4, with no reset, false suspicion or last resort. None exercises promise 5.
Cells are medians for the new commit, and the last column has all three runs of the old one. Its first run lost up to 18% to the hypervisor.

| event | limit, s | half | 90% | last (range) | CPU-s | cores: computing / kernel / idle | a daemon runs / waits for a core / sleeps | turns | prefixes sent / fewest | e0211dd8's last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 15.97 | 16.03 | 16.5 (15.7–16.7) | 500 | 78/21/1 | 1/90/8 | 225 | 7,274 / 4,327 | 25.6; 14.8; 17.3 |
| small member's cut | 0.01 | 0.53 | 0.61 | 0.71 (0.67–0.78) | 14 | 36/26/38 | 1/42/58 | 56 | 51 / 46 | 0.69; 0.72; 0.76 |
| its return | 0.01 | 0.65 | 0.71 | 0.79 (0.68–0.94) | 9 | 17/16/66 | 0/18/82 | 32 | 132 / 48 | 0.98; 0.69; 0.94 |
| carrier's cut | 0.05 | 0.62 | 0.71 | 0.84 (0.80–0.92) | 18 | 51/23/26 | 1/54/46 | 46 | 461 / 318 | 1.70; 0.74; 0.84 |
| its return | 0.05 | 1.22 | 1.23 | 1.32 (1.30–1.34) | 23 | 40/18/42 | 1/25/74 | 79 | 711 / 390 | 1.20; 1.40; 1.28 |
| large member's cut | 0.07 | 0.86 | 0.93 | 1.01 (0.97–1.07) | 24 | 54/25/22 | 1/62/37 | 61 | 452 / 432 | 2.04; 0.96; 1.05 |
| its return | 0.07 | 0.77 | 0.84 | 0.94 (0.74–1.01) | 15 | 39/16/45 | 1/40/59 | 30 | 1,425 / 437 | 2.08; 2.10; 1.60 |
| partition | 0.46 | 3.39 | 3.48 | 3.80 (3.71–4.13) | 106 | 74/21/6 | 1/71/28 | 196 | 3,571 / 2,588 | 4.19; 3.53; 3.70 |
| heal | 0.46 | 6.20 | 6.26 | 7.49 (6.31–8.38) | 195 | 73/26/2 | 1/88/11 | 354 | 7,253 / 3,280 | 6.73; 6.51; 7.74 |

**The crowded mesh is neither faster nor slower, within the noise.** The small patches' 9% of a cold start, seen among 200 daemons, does not show here. Only the large member's return lies outside the old range, and returns repeat badly. Memory rose from 47.2 to 47.4 GiB.

The last router waited 0.35 to 0.57 s for detection in a member's cut, and 1.5 to 1.8 s in the partition. In the cold start and the heal it waited for a core, behind others that send about twice the fewest prefixes. That is work for ordered repair.
Two of the three heals ended with a tail of 1.5 and 2.9 s that the lab put down to a hold. The old commit's tails were at most 0.9 s. [Bug 1031](bugs/1031-heals-end-with-a-longer-hold.md) follows that up.

## After quick BFD, poor links and writer threads

Commit fd5c88c5 ran in turn with 3a5d69de, three times each, on 32 quiet cores. It also has returns by exchange, short turns for lone changes and the fix of bug 1031, but no ordered repair.
The mesh is the one above with the fresh seed 8613 and `--cut partition --brief --rounds 1`, and the same lab ran both. No member was cut, because a link that is cut twice within 10 s now returns 15 s late.
Every run kept promises 1 to 4, with no reset, false suspicion or last resort, and no daemon logged a poor link. None exercises promise 5.
Cells are medians for the new commit, and no time went to disks or the hypervisor.

| event | limit, s | half | 90% | last (range) | CPU-s | cores: computing / kernel / idle | a daemon runs / waits for a core / sleeps | turns | prefixes sent / fewest | 3a5d69de's last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 15.83 | 16.02 | 16.2 (15.7–16.9) | 499 | 78/21/1 | 1/90/9 | 258 | 7,708 / 4,376 | 21.8; 17.0; 16.3 |
| partition | 0.44 | 4.33 | 4.45 | 4.80 (4.79–5.24) | 137 | 71/25/4 | 1/68/31 | 289 | 3,620 / 2,502 | 4.99; 4.59; 4.66 |
| heal | 0.44 | 3.91 | 3.98 | 4.22 (3.88–4.43) | 126 | 82/17/1 | 1/91/8 | 103 | 6,512 / 2,502 | 4.68; 3.64; 4.05 |

**The crowded mesh is neither slower nor larger beyond the noise, and takes 5 to 11 times its limits.** Memory was 46.9 to 47.0 GiB, against 46.9 to 47.1. The old commit's first cold start was the machine's first run, and spent 37% in the kernel.
The partition may have a small real cost. In each of the three pairs it took 3 to 5% longer and 5% more processor time, although the ranges overlap. The cause was not sought.

The last router waited for a core: 15.8 s in the cold start, 2.8 s in the partition and 3.8 s in the heal. In the partition it also waited 1.5 s for detection and 0.5 s for a hold, as with the old commit. So quick BFD gains nothing here, where the cores are saturated.
It did 0.5 to 1.1 times the mean work, and no tail exceeded 0.45 s. No heal of either commit ended with a hold, so these runs do not test the fix of bug 1031.

## With ordered repair

These figures are of [a form that did not land](ordered-repair.md), which had progress reports. Its commits are not on main.

Commit c3c4e2ac ran in turn with 3a5d69de, three times each, on 32 quiet cores. The mesh is the one above with the fresh seed 8407 and `--cut carrier,partition`, and the same lab ran both. Besides the order, the new commit has the fix of bug 1031. All ordered runs in this section still had [progress reports](ordered-repair.md#reports) and no limit of 10 s.
Every run kept promises 1 to 4, with no reset, false suspicion or last resort. Cells are medians for the new commit.

| event | limit, s | half | 90% | last (range) | CPU-s | cores: computing / kernel / idle | a daemon runs / waits for a core / sleeps | turns | prefixes sent / fewest | 3a5d69de's last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 12.79 | 13.61 | 13.8 (12.8–13.8) | 424 | 74/24/2 | 1/76/23 | 278 | 5,357 / 4,226 | 15.2; 15.0; 16.0 |
| carrier's cut | 0.16 | 0.85 | 1.00 | 1.12 (1.07–1.17) | 28 | 63/18/19 | 1/51/48 | 57 | 1,348 / 1,079 | 1.43; 1.41; 1.56 |
| its return | 0.16 | 1.07 | 1.18 | 1.23 (1.15–1.31) | 23 | 49/13/37 | 1/13/87 | 47 | 1,348 / 1,079 | 1.45; 1.60; 1.77 |
| partition | 0.45 | 2.28 | 2.53 | 2.60 (2.59–2.66) | 73 | 75/16/9 | 1/57/42 | 117 | 3,317 / 2,554 | 3.32; 3.49; 3.53 |
| heal | 0.45 | 2.26 | 2.55 | 2.64 (2.60–2.80) | 77 | 80/14/6 | 1/56/43 | 97 | 3,989 / 2,553 | 5.06; 8.53; 8.17 |

**Every event is faster, but the large ones still take 4.6 to 5.9 times their limits.** The aims were 8 s for the cold start, 0.6 for a cut, 1.5 for the partition and 2 for the heal, and all are missed. Memory fell from 47.3 to 45.6 GiB.

The last router waited for a core: 13.1 s in the cold start, 1.4 s in the partition and 2.0 s in the heal. It also waited 0.6 s for detection in the cut and 0.9 s in the partition, and 0.75 s for a redial in the return. It did 0.5 to 1.6 times the mean work, and tails are under 0.2 s.
The cores are over 90% busy in the large events, and routers send only 1.3 to 1.6 times the fewest prefixes. So better coordination has little left to gain, and each route and turn must cost less.

### 1,000 daemons on 8 cores

Four meshes ran side by side, with seeds 8301 to 8303 and 8306. Cells are seconds for one run of 3a5d69de, and then for two of 3031a43f. Every run passed the lab's checks, with no reset, false suspicion or last resort.

| mesh | cold start | carrier's cut | partition | heal |
| --- | --- | --- | --- | --- |
| dense | 33.7 → 25.3; 24.4 | 1.35 → 1.08; 1.05 | 11.5 → 8.2; 8.1 | 8.3 → 6.2; 6.7 |
| chain | **23.2 → 28.1; 27.3** | **1.01 → 1.11; 1.26** | 15.7 → 11.4; 10.1 | 12.6 → 8.3; 8.5 |
| many origins | 54.0 → 51.9; 47.7 | 3.40 → 3.32; 3.34 | **10.5 → 11.1; 11.2** | 13.5 → 10.0; 10.4 |
| filtering chain | **31.9 → 36.5; 35.0** | | 32.6 → 30.4; 23.6 | 58.3 → 21.4; 23.0 |

Bold cells are slower. The chains' cold starts send about 1.2 times the fewest prefixes, against twice before, and yet use 6 to 14% more processor time.

### Beside other programs

These ran once, on shared cores. Lines of three daemons carried waves with e0211dd8 in each place, and in all three. An `upgrade` from it during a large change ended no session.
100 daemons with 60,000 prefixes (seed 8201, `--multi-origin 0.3`) kept all five promises through cuts and random faults, with `--bird 0.05` and with 40% of them on e0211dd8.
**In that mix with e0211dd8, the partition took 3.7 and 1.9 s with the order, against 0.5 s in one run without.** [Ordered repair](ordered-repair.md#beside-routers-that-have-no-part) follows that up.

## 10,000 daemons on packed hosts

Commit 092710af, with ordered repair and [the rules for packed hosts](ten-thousand.md), ran once after e0211dd8 on the same 50 machines, whose memory had been written to before. The mesh has seed 9210, 2,500 members and `--cut carrier,partition`.
The limits are the study's, from above. The lab's own count of the least work had not finished on every host. No time went to disks, and the kernel's share includes sending and the tunnels.

| event | limit, s | half | 90% | last | target | CPU-s | cores: computing / kernel / idle / stolen | a daemon waits for a core / sleeps | e0211dd8: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 4 | 93 | 113 | 132 | 45 | 5,147 | 34/36/20/11 | 61/39 | 161, 177, 195 |
| carrier's cut | 0.6 | 6.0 | 6.5 | 7.5 | 4 | 251 | 27/47/11/15 | 55/45 | 4.0, 6.4, 7.8 |
| its return | 0.2 | 3.7 | 3.9 | 4.2 | | 84 | 15/24/52/8 | 10/90 | 7.2, 7.6, 8.5 |
| partition | 1 | over 47 | over 49 | 126 | 12 | 2,354 | 42/37/8/13 | 66/34 | 28, 32, 41 |
| heal | 0.6 | over 44 | over 46 | 146 | 18 | 1,913 | 42/38/8/13 | 77/23 | 45, 49, 54 |

**Every target is missed, and both commits broke promises 2 and 3.** e0211dd8 reset 5 sessions and suspected 127 links. Most of its cold start was over after 120 s, and false suspicions prolonged it. The median machine is now 19% busy at rest, against 38% and a target of 15%.

**The new partition was worse than the old, and spoiled the rest of the run.** Four machines lost 46 to 54% of their time to the hypervisor in it, where the worst lost 33% in the old run. The lab on the slowest overran its window by 90 s, so it healed its links that late.
163 sessions were reset and 9 links suspected, nearly all from then on. The run cannot tell whether the daemon also got slower. The loss of a machine, which came next, took 52 s in that state.

The last routers of the cold start, the partition and the heal were all on that machine, with 0.7 to 1.3 times the mean work. They waited for a core for over 100 s. The cut's last router waited 1.9 s for detection, 1.7 s for a hold and 3.7 s for a core.

Two more runs of 55377cc7, side by side on 100 new machines, were to repeat the partition and the loss of a machine. **They failed too, and say little.** Only 8 of the 100 records were saved, since the folders had grown too large to copy.
On those hosts the hypervisor took 16%, and the cold starts had not ended when the first fault came after 167 s. They reset 10 sessions. The windows were too short for such machines. **So it is not shown that the 10,000 survive the loss of a machine during a cut.**

| target | what stands in the way | the measurement |
| --- | --- | --- |
| cold start | Processor time. A wave also outlasts its 45 s, and then breaks up | 5,147 CPU-s are 51 s of every core. The tunnels take another 22 to 30% of a busy machine, and the hypervisor 11%. An unbroken wave sent 16,700 messages for each daemon and used 4,292 CPU-s, and this one sent 24,700 |
| cut | Resting BFD, and small packets | Detection takes 1.9 s. The 251 CPU-s are 2.5 s of every core, for only 950 messages each, and the kernel has 47% |
| partition, heal | Processor time. The repair outlasts promise 2's deadline, which opens every gate | 2,354 and 1,913 CPU-s, against about 750 and 1,100 that the targets leave. A daemon sends 35,000 messages in the partition, as many as e0211dd8 |
| rest | One BFD packet a second and the keepalives, through tunnels | Of the 19 points, the tunnels have 10.5, the routing threads 4, the kernel's memory monitor 2.3, BFD's threads 1.8 and the lab 0.8 |

## With more patience under overload

Commit 1c40577d ran in turn with e0211dd8, three times each, on 32 cores of a virtual AMD EPYC. The mesh is the 2,400 above with the fresh seed 9643 and `--cut carrier,partition --brief --rounds 1`, and the same lab ran both.
Every run kept promises 1 to 4, with no reset, false suspicion or last resort. None exercises promise 5. Memory was 45.9 to 46.2 GiB, against 46.6 to 46.7. Cells are medians for the new commit, and no time went to disks.

| event | limit, s | half | 90% | last | CPU-s | cores: computing / kernel / idle / stolen | a daemon runs / waits for a core / sleeps | turns | prefixes sent / fewest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 2.98 | 14.7 | 15.4 | 15.6 | 471 | 68/27/3/2 | 1/70/29 | 244 | 5,617 / 4,368 |
| carrier's cut | 0.07 | 1.74 | 1.96 | 2.12 | 51 | 40/32/7/18 | 1/73/26 | 98 | 727 / 509 |
| its return | 0.07 | 0.92 | 1.00 | 1.04 | 14 | 37/13/49/1 | 1/8/91 | 32 | 637 / 509 |
| partition | 0.46 | 4.83 | 5.32 | 5.66 | 147 | 60/23/6/4 | 1/71/29 | 172 | 3,321 / 2,522 |
| heal | 0.46 | 4.24 | 4.38 | 4.51 | 134 | 73/22/3/0 | 1/80/19 | 149 | 5,292 / 2,522 |

Brackets give the percentage of the cores that the hypervisor took.

| seconds, old → new | first pair | second | third | millions of messages | target |
| --- | --- | --- | --- | --- | --- |
| cold start | 23.0 (2) → 20.3 (16) | 20.2 (8) → 15.0 (1) | 18.4 (4) → 15.6 (2) | 33 → 14 | 8 |
| carrier's cut | **1.91 (1) → 2.40 (26)** | 2.69 (1) → 1.36 (0) | **1.41 (0) → 2.12 (18)** | 4.3 → 4.0 | 0.6 |
| its return | 1.49 (1) → 1.43 (5) | **0.98 (3) → 1.04 (0)** | 0.93 (0) → 0.89 (1) | 2.4 → 2.0 | |
| partition | 5.90 (1) → 5.66 (4) | 4.37 (0) → 3.76 (0) | **4.35 (0) → 5.66 (12)** | 26 → 25 | 1.5 |
| heal | 7.08 (14) → 5.37 (5) | 7.26 (1) → 4.02 (0) | 7.27 (0) → 4.51 (0) | 26 → 19 | 2 |

**The cold start and the heal are faster in every pair, the cut and the partition are slower in the median, and every target is missed.** The slow cuts and partitions lost more to the hypervisor than the old ones did, and the one quiet run was the fastest. So these runs show neither a gain nor a loss there.
The cold start sent 14 million messages in all three runs, where [it sent 16 to 35 million](work-for-each-row.md) without the longer patience.

The last router did 0.4 to 6 times the mean work, but never ran for more than 0.17 s. It waited for a core: 15.4 s in the cold start, 0.7 s in the cut, 2.3 s in the partition and 4.0 s in the heal. No tail exceeded 0.35 s.
It also waited 1.2 s for detection in the cut, and 0.75 s for a redial in the return. **In the partition it waited longer for detection in every pair,** 1.9 to 3.2 s against 1.5 to 1.8. That was not traced.

### Deep chains break promise 3

Commit 1c40577d then ran four meshes of 1,000 daemons side by side, once, with 8 cores each. They had `--cut partition`, and the filtering chains had 100,000 prefixes.
Cells are seconds, and then millions of messages. Promises 1, 2 and 4 held, with no reset, false suspicion or last resort.

| mesh | seed | cold start | partition | heal | stolen, % | e0211dd8's seconds, on another host and seed |
| --- | --- | --- | --- | --- | --- | --- |
| filtering chain | 9650 | **70.5**; 35 | 62.9; 45 | 27.7; 25 | 0 to 7 | 63, 27, 56 |
| filtering chain | 9651 | 56.7; 24 | 31.7; 19 | 37.4; 22 | 9 to 13 | the same |
| dense | 9652 | 49.4; 6 | 17.3; 14 | 7.9; 4 | 1 to 4 | 37, 12, 8.3 |
| chain | 9653 | **63.8**; 4 | 19.0; 8 | 16.1; 3 | 9 to 14 | 28, 11, 11 |

The bold cold starts broke promise 3. **The chain without filters may be a regression,** since it took 27 to 28 s with the order's usual bounds. A wave that may last 45 s can leave cores idle in a deep chain, but idle time was not recorded.
The host may also just have been slow. [A later comparison](waves-under-overload.md#1000-daemons-beside-e0211dd8) cleared the rule, and found the cold start a quarter slower than with e0211dd8.

## A member's cut among 2,400 daemons on 100 machines

Commit 55377cc7 ran once, with seed 9161 and loss. These hosts are not packed. Promises 1 to 4 held with no reset, but **17 working links were suspected.** The examples that the lab gave fall in the cold start.

| event | half | 90% | last | cores: computing / kernel / idle / stolen | the last router waited for: detection, a hold, a core |
| --- | --- | --- | --- | --- | --- |
| cold start | 10.9 | 11.5 | 12.5 | 26/31/33/11 | 0, 1.7, 10.0 |
| small member's cut | 1.45 | 1.59 | 1.91 | 10/22/54/13 | 0.94, 0.93, 0.03 |
| carrier's cut | 1.31 | 1.54 | 2.81 | 13/24/46/18 | 0.95, 1.67, 0.16 |
| large member's cut | 1.63 | 1.81 | 2.30 | 16/29/43/12 | 0.99, 1.19, 0.10 |

**The target of 1.0 s is missed.** Returns took 1.1 to 1.9 s. No cut waited 2.4 s for a resting link any more, but detection alone takes the whole second.
That matches the 0.9 s of silence after which a distant link counts as cut. Quick BFD is off at 12 daemons a core, and a member that is cut off cannot be a witness. The holds then take as long again.

## 10,000 daemons with longer windows

Commit 1c40577d, whose waves have [more patience under overload](waves-under-overload.md), ran once on the mesh with seed 9210, with windows of 230 and 110 s. The machines were not those on which e0211dd8 ran.
The limits are the study's. No time went to disks.

| event | limit, s | half | 90% | last | target | CPU-s | cores: computing / kernel / idle / stolen | a daemon waits for a core / sleeps | e0211dd8: 90%, last, CPU-s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 4 | 137 | 139 | 142 | 45 | 6,498 | 32/40/16/12 | 60/40 | 177, 195, 7,622 |
| carrier's cut | 0.6 | 8.8 | 10.1 | 11.2 | 4 | 402 | 25/46/13/17 | 49/51 | 6.4, 7.8, 246 |
| its return | 0.2 | 13.9 | 14.2 | 14.8 | | 306 | 13/27/48/12 | 11/89 | 7.6, 8.5, 240 |
| partition | 1 | 50 | 52 | 54 | 12 | 2,666 | 39/40/8/13 | 65/35 | 32, 41, 1,840 |
| heal | 0.6 | 95 | 98 | over 100 | 18 | 4,764 | 41/39/7/13 | 75/25 | 49, 54, 2,208 |
| a machine lost during a cut | | 20 | 22 | 25 | | 898 | 29/43/12/15 | 60/39 | |

**Every target is missed, and every repair took longer than with e0211dd8.** Promise 2 broke in the partition, with 282 late withdrawals of up to about 16 s, against 2,060. Promise 3 broke in the cold start and the heal, whose tables were not yet right when its window ended.
Routers lacked routes in the partition for 12,400 router-seconds, against 5,200. At rest the median machine is 21% busy, and loses another 6% to the hypervisor.

**The heal looked like a regression at this size.** The cold start cost 26% more processor time than 092710af's, for as many messages. Even if all of that is the machines, the heal took half as long again as e0211dd8's, and no machine lost over a third of that heal's time.
In its first 45 s the cores were over 85% busy, and yet only 1.7 billion routes changed, against 14 billion in e0211dd8's first 45 s. The changes came just after the wave's limit of 45 s. What the daemons computed behind the gates was not profiled in this run. [Later runs](leaks-from-a-wave.md) showed that they were fetching catalogs, which only this longer partition had let expire, so the two heals cannot be compared.
[Among 2,000 daemons](ten-thousand.md#among-2000-daemons) a heal ends well within that limit, and is faster than before.

The last routers of the cold start, the partition and the heal waited for a core. The return's waited 12 s for a hold while the cores were half idle, where 092710af's whole return took 4.2 s. The cut's waited for a session that ended by its hold timer.

**The mesh survived the loss of a machine during a cut.** The machine was cut off from all others without warning, and the other 49 then passed their checks.
Two daemons on one machine lost four healthy sessions in the cold start, when [their keepalives were up to 38 s late](ten-thousand.md#why-sessions-were-reset). One lab overran the heal's window by 24 s. It counted four more resets and all 12 false suspicions, and its examples are links of the cut member and the lost machine. It also gave the heal's last router as 139 s.

## 10,000 daemons at the end

Commit 578b3885 has [sweeping waves and kept catalogs](leaks-from-a-wave.md). It and e0211dd8 ran three times each on one set of 50 two-core machines, in the order old, old, new, old, new, new.
The machines are in two sites with 40 ms and 0.1% loss between them, and their speeds differ by up to a factor of two. Both commits heal 140 s after the partition, when e0211dd8's catalogs have expired.

```sh
kestrel-lab generate mesh --seed 9740 --routers 10000 --prefixes 900000 --set-size 6.5 \
    --heavy-tail --ipv6 0.2 --multi-origin 0.02 --churn 10 --churn-seconds 4 --brief --cut partition
kestrel-lab run mesh --start-window 240 --check-window 135 --hosts ...
```

| seconds until clean | e0211dd8 | 578b3885 | target |
| --- | --- | --- | --- |
| cold start | 138, 99, 148 | 81, 77, 77 | 45 |
| partition | 39, 25, 59 | **88**, 24, **90** | 12 |
| the partition, for 90% of the routers | 38, 23, 27 | 25, 23, 22 | |
| heal | 65, 60, 62 | 26, 20, 23 | 18 |
| late withdrawals, which break promise 2 | 1,194, 30, 30 | none | none |
| healthy sessions reset | 5, 0, 3 | none | none |
| working links suspected | 0, 15, 195 | 85, 0, 140 | none |
| the median machine's load at rest, % | 27, 29, 30 | 18, 17, not taken | 15 |

**The 10,000 now keep promises 1, 2 and 4, but every cold start breaks promise 3, and every target for time and load is missed.** No run exercises promise 5. Memory was 239 GiB, against 250.

**By the lab's count, two partitions broke promise 3 as well.** In both, 49 machines were clean after 26 and 24 s. A minute later, while the lab read the tables, the hypervisor took nearly all of the remaining machine's time for a few seconds.
Some of its links were then suspected, and a route changed there. The other false suspicions also coincide with one machine's stall, and in the last run that came just after files had been copied to the machines. The 59 s of e0211dd8 ended with a false suspicion too.
A run between the first two, before the review's fixes, took 82, 23 and 22 s with no suspicion.

Cells are medians for the new commit, and the partition's last router is that of the undisturbed run. The limits are the lab's count. No time went to disks, and the kernel's share includes sending and the tunnels.

| event | limit, s | half | 90% | last | CPU-s (e0211dd8) | cores: computing / kernel / idle / stolen | a daemon waits for a core / sleeps | billions of prefixes sent / fewest | the last router waited for: detection, a hold, a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | 4.0 | 70 | 76 | 77 | 3,354 (6,024) | 31/36/25/8 | 42/57 | 31 / 17 | 0, 35, 41 |
| partition | 0.64 | 20 | 23 | 24 | 1,168 (1,861) | 37/38/15/9 | 43/56 | 16 / 11 | 10, 8, 6 |
| heal | 0.64 | 16 | 19 | 23 | 908 (3,015) | 35/35/20/9 | 40/60 | 18 / 11 | 0, 6, 16 |

The last routers did 0.7 to 2.5 times the mean work, and none ran for over 0.4 s. They were last because they waited for others.

| target | what stands in the way | the measurement |
| --- | --- | --- |
| cold start | Processor time, over half of it in the kernel. The order also leaves cores idle | The cores work for 51 s of the first 76, and idle for 19. With no idle time it would still take about 57 s |
| partition | Processor time, and a session that ends only by its hold timer | The cores work for 17 s of the first 23. The last router waited 10 s for that session |
| heal | Processor time, and the idle cores | The cores work for 13 s of the first 19 |
| rest | Packets through tunnels, [as before](#10000-daemons-on-packed-hosts) | 17 to 18%, which was not divided again |
| a carrier's cut, and the loss of a machine | Neither was repeated | [They took 11 and 25 s](#10000-daemons-with-longer-windows) with 1c40577d. The cut's target is 4 |

### The largest mesh that keeps all five promises

**6,000 daemons on such machines, which is 60 on each core, kept all five promises in three runs of three.** 7,000 broke promise 3 in their cold start.
These ran on a second set of 50, with the same seed, `--cut partition,carrier`, and windows of 95 and 55 s. The heal again came after 140 s, and three routers were killed and restarted at the end. No session was reset.

| daemons | cold start | partition | heal | a carrier's cut | the restart | working links suspected |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 35 | 8.7 | 20 | 6.9 | 4.1 | 5 |
| 6,000 | 41, 44, 44 | 13, 12, 38 | 27, 29, 30 | 5.7, 4.9, 5.8 | 6.4, 30, 8.1 | 0, 29, 2 |
| 7,000 | **61** | 23 | 37 | 7.5 | 29 | 38 |
| 6,000, with 0e6a65ce on the first set | 48 | 14 | | | | 86 |

The lab fails a run for any false suspicion, so only the first of the 6,000 passed all its checks. The 38 s, and the restarts of 30 and 29 s, each ended just after a late suspicion.
The 5,000 and the 7,000 ran just before 578b3885. Commit 0e6a65ce lets forbidden routes' withdrawals pass the gates on these hosts too. Its one short run was a tenth slower, which may be that or the machines.

These hosts are not packed, so their waves do not sweep and their catalogs expire. **The 7,000 therefore heal more slowly than the 10,000.** A lower bound for packing would probably raise the largest mesh, but was not tried. All these runs took 196 core-hours.
