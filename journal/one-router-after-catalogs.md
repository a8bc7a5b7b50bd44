# One router after catalogs

The target was that no row of one router or the route server is slower or larger than in 5153fae beyond noise, and that resends and reloads are no slower than in 10b4496.
**It is missed** in the rows marked below. Loads, failovers and the route server are level.

The commits ran in turn on a virtual machine with 32 AMD EPYC cores (family 25) and no other work. Four copies of `kestrel-bench` ran at a time, on 8 cores each.
Runs of one commit often differ by a fifth.

## What was wrong at 7794685

| symptom | cause | change | before; after; 5153fae |
| --- | --- | --- | --- |
| the route server's reload took twice as long | new routes wait for a reload's walk, but counted as pending. So output never caught up, never gathered, and wrote to 600 sockets after every slice | they are not pending while they wait | 0.61; 0.35; 0.33 s |
| one change waited while three sessions were lost | a new route needs room under the neighbor's limit, which a withdrawal of the same round makes. The round went on another neighbor's search for what its filter refuses, and the change then lost its place | it keeps its place, and its neighbor gets a search of its own | 169 to 399; 19; 15 ms |
| starting with 900,000 own prefixes | each was looked up to see whether a catalog lists it, although there was none | no look-up for the first catalogs | 0.31; 0.29; 0.23 to 0.25 s. Only the profile shows this gain clearly |
| resends | a flat profile, in which sorting the worklist had a tenth | a sort by digits, and two loops inlined | within the noise: nine runs were then level with 5153fae, and five others a tenth behind |

Two suspicions were wrong.

- *Border*'s peak of 113 to 129 MiB is no regression. In 5153fae it also ranges from 105 to 152 MiB, probably with how far the receivers' worklists drift apart. The lowest peaks are 3 to 4 MiB apart.
- Plain feeds lose nothing by going on in UPDATEs rather than route groups. The new scenario *inner* takes 16% less processor time to load, and as long to fail over.

## What is left

- **Memory** is about 2% larger. A row has 4 more bytes, for the routes that its stale holders have, and the program has 0.45 MiB more code.
- **A policy reload** spends two fifths of its time in the kernel, writing to 36 sockets after each slice of 4,096 rows. Gathering those changes as the route server does was not built.
- **A lone change during a purge** waits some 4 ms longer at the 99th percentile. That was not profiled.
- **Own prefixes** are now also cut into catalogs and hashed.
- **Against 10b4496**, five runs before the sort by digits gave these medians. Resends have gained too little since to close the gap. Nearly a fifth of a resend waits for rows to be loaded, and the rest is spread over the writer's steps and the backlog counts.

| seconds | 10b4496 | then | |
| --- | --- | --- | --- |
| border: resend | 0.116 (0.113 to 0.187) | 0.186 (0.159 to 0.25) | **missed** |
| independent: resend | 0.185 (0.164 to 0.275) | 0.274 (0.233 to 0.379) | **missed** |
| filtered: policy reload | 0.769 (0.658 to 0.897) | 0.919 (0.809 to 1.08) | **missed** |
| originated: reload of one prefix | 0.182 (0.168 to 0.242) | 0.183 (0.176 to 0.209) | met |

## Every row

A cell is the median and range of seeds 1 to 5. The last column shows a median that lies outside the range of 5153fae, in bold where it is worse. The rows of *jobs* are 99th percentiles in ms.

| | 5153fae | f0bee34 | |
| --- | --- | --- | --- |
| transfer: time, s | 0.261 (0.22 to 0.326) | 0.258 (0.221 to 0.317) | |
| transfer: peak memory, MiB | 33.5 (33.2 to 33.8) | 34.2 (34 to 34.4) | **+2%** |
| border: time, s | 2.32 (1.84 to 2.5) | 2.14 (1.78 to 2.39) | |
| border: peak memory, MiB | 119 (105 to 152) | 113 (113 to 143) | |
| border: resend, s | 0.167 (0.143 to 0.171) | 0.185 (0.152 to 0.23) | **+11%** |
| border: failover, s | 0.628 (0.506 to 0.708) | 0.605 (0.547 to 0.846) | |
| wide: time, s | 1.21 (1.07 to 1.74) | 1.36 (1.13 to 1.5) | |
| wide: peak memory, MiB | 85.9 (84.9 to 86.3) | 87.2 (86.4 to 88.1) | **+2%** |
| real: time, s | 0.132 (0.127 to 0.176) | 0.138 (0.12 to 0.186) | |
| real: peak memory, MiB | 24 (23.9 to 24.1) | 24.5 (24.4 to 24.6) | **+2%** |
| real-fan-out: time, s | 0.52 (0.417 to 0.659) | 0.467 (0.368 to 0.624) | |
| real-fan-out: peak memory, MiB | 30.1 (27.1 to 36.1) | 30.5 (28.9 to 33) | |
| filtered: time, s | 2.76 (2.73 to 3.35) | 3.01 (2.72 to 3.75) | |
| filtered: peak memory, MiB | 158 (156 to 168) | 166 (163 to 172) | |
| filtered: policy reload, s | 0.869 (0.81 to 0.936) | 1.01 (0.871 to 1.19) | **+16%** |
| independent: time, s | 2.71 (2.28 to 3.17) | 2.9 (2.47 to 3.76) | |
| independent: peak memory, MiB | 116 (112 to 117) | 119 (119 to 120) | **+3%** |
| independent: resend, s | 0.241 (0.219 to 0.263) | 0.264 (0.215 to 0.333) | **+10%** |
| independent: failover, s | 0.64 (0.546 to 0.795) | 0.688 (0.601 to 0.852) | |
| ipv6: time, s | 0.287 (0.21 to 0.336) | 0.273 (0.237 to 0.338) | |
| ipv6: peak memory, MiB | 36.2 (36 to 36.5) | 37.1 (36.8 to 37.2) | **+2%** |
| internal: time, s | 0.315 (0.234 to 0.342) | 0.3 (0.247 to 0.336) | |
| internal: peak memory, MiB | 34.1 (33.8 to 35.6) | 34.8 (34.6 to 35.2) | |
| inner: time, s | 1.95 (1.77 to 2.24) | 1.82 (1.57 to 2.14) | |
| inner: CPU, s | 4.33 (4.07 to 4.85) | 3.65 (3.26 to 3.91) | -16% |
| inner: peak memory, MiB | 242 (242 to 246) | 241 (240 to 242) | -0% |
| inner: failover, s | 0.521 (0.429 to 0.574) | 0.527 (0.508 to 0.598) | |
| unshared: time, s | 0.425 (0.4 to 0.497) | 0.471 (0.392 to 0.662) | |
| unshared: peak memory, MiB | 34.1 (33.9 to 34.4) | 35 (34.5 to 35) | **+3%** |
| unpacked: time, s | 0.347 (0.294 to 0.452) | 0.365 (0.283 to 0.489) | |
| unpacked: peak memory, MiB | 32.4 (32.3 to 32.6) | 33.1 (33 to 33.4) | **+2%** |
| heavy: time, s | 0.443 (0.395 to 0.61) | 0.486 (0.46 to 0.626) | |
| heavy: peak memory, MiB | 108 (108 to 109) | 108 (107 to 110) | |
| small: time, ms | 3.82 (3.28 to 4.89) | 3.64 (3.31 to 4.56) | |
| small: peak memory, MiB | 5.82 (5.69 to 5.97) | 6.4 (6.22 to 6.52) | **+10%** |
| many: time, s | 0.237 (0.215 to 0.305) | 0.246 (0.202 to 0.25) | |
| many: peak memory, MiB | 98.6 (68 to 99.3) | 69.6 (68.9 to 101) | |
| huge: time, s | 3.1 (2.58 to 4.01) | 2.94 (2.77 to 3.57) | |
| huge: peak memory, MiB | 307 (306 to 309) | 312 (311 to 314) | **+2%** |
| originated: start-up, s | 0.245 (0.21 to 0.288) | 0.291 (0.264 to 0.389) | **+19%** |
| originated: peak memory, MiB | 32.7 (32.6 to 32.7) | 31.5 (31.2 to 31.5) | -4% |
| originated: reload of one prefix, s | 0.194 (0.164 to 0.258) | 0.197 (0.181 to 0.258) | |
| queries: show routes, s | 0.128 (0.119 to 0.151) | 0.133 (0.13 to 0.158) | |
| queries: show route, ms | 3.78 (3.1 to 4.18) | 3.54 (3.11 to 4.21) | |
| queries: idle CPU, ms a minute | 29.3 (26.7 to 30.1) | 30.9 (29.8 to 34.2) | **+5%** |
| route-server: time, s | 0.734 (0.64 to 0.801) | 0.694 (0.583 to 0.778) | |
| route-server: peak memory, MiB | 45.8 (43.2 to 57.8) | 45.1 (43.7 to 49.3) | |
| route-server: the biggest drops, s | 0.176 (0.152 to 0.199) | 0.175 (0.164 to 0.208) | |
| route-server-equal: time, s | 0.858 (0.839 to 1.03) | 0.901 (0.849 to 1.27) | |
| route-server-equal: peak memory, MiB | 62.6 (59.7 to 71.1) | 68.5 (61.5 to 78.4) | |
| route-server-uniform: time, s | 0.223 (0.178 to 0.266) | 0.226 (0.21 to 0.261) | |
| route-server-uniform: peak memory, MiB | 25.5 (23.1 to 40) | 25.7 (24.2 to 32.4) | |
| route-server-filtered: time, s | 0.776 (0.762 to 0.924) | 0.837 (0.752 to 0.844) | |
| route-server-filtered: peak memory, MiB | 59.4 (54.2 to 63) | 56.3 (55.2 to 60.6) | |
| route-server-filtered: reload of every list, s | 0.327 (0.309 to 0.465) | 0.347 (0.28 to 0.36) | |
| jobs: p99 with no job, ms | 0.303 (0.27 to 0.337) | 0.303 (0.273 to 0.341) | |
| jobs: a session is lost | 6.09 (4.56 to 6.37) | 10.8 (6.28 to 11.3) | **+77%** |
| jobs: it sends its table again | 4.62 (3.96 to 4.79) | 5.27 (4.01 to 6.61) | **+14%** |
| jobs: one is lost and returns at once | 13.2 (8.58 to 15.4) | 11.8 (10.2 to 20.6) | |
| jobs: a resend | 0.685 (0.553 to 1.46) | 0.68 (0.563 to 0.806) | |
| jobs: a reload | 1.2 (1.15 to 1.37) | 1.64 (1.26 to 2.79) | **+37%** |
| jobs: three are lost | 10.6 (7.42 to 11.3) | 14.6 (13.7 to 22.3) | **+38%** |
| jobs: the worst change of that | 14.7 (10 to 15.3) | 18.9 (17.4 to 26.4) | **+29%** |

The long scenarios ran three times, with only the first and third changes above. In the first run of the new commit the machine waited 6 s for its host.

| | 5153fae | then |
| --- | --- | --- |
| wide-full: time, s | 25.8; 29.4; 25.5 | 28.5; 29.9; 28.7 |
| its peak memory, MiB | 1,195; 1,182; 1,196 | 1,206; 1,191; 1,201 |
| delays: a path change when idle, p99 ms | 0.52; 0.58; 0.50 | 0.55; 0.49; 0.39 |
| a final withdrawal during a resend | 0.71; 0.71; 0.69 | 0.73; 0.66; 0.63 |
| a fall-back | 112; 112; 111 | 112; 111; 111 |
| backups: routes withdrawn | none | none |
| with a tenth of a core, s | 7.05; 6.89; 7.71 | **7.63; 8.15; 7.96** |
| churn: thousand changes a second | 664; 664; 724 | 512; 724; 724 |
| with a slow neighbor | 724; 724; 724 | 235; 724; 724 |
| its peak memory, MiB | 70; 70; 71 | 86; 74; 66 |
