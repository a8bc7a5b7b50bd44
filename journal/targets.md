# Targets behind the manual's figures

The manual gives figures, and this page what they were meant to be. Those of a whole mesh are [below](#2400-daemons-on-32-cores), and for version 0.2.0 with [its runs](version-0.2/exchange.md).

| what | target | outcome |
| --- | --- | --- |
| [route server](../docs/benchmarks-route-server.md): 600 clients load; the biggest drops | 20 times better than the best peer | met: 55; 36, against FRR alone |
| its peak memory | 2 times | met: at least 5.1 |
| 700 equal clients; 700 uniform ones | 8 times | met: 122; 31 |
| 600 filtered clients | 10 times, and at most twice the load without filters | met: over 200, and 1.07 |
| a reload of every list | 1 s, with no late keepalive | met: 0.5 s. The worst run met each of these too |
| [each optional feature](../docs/benchmarks-features.md) | half of BIRD's time | met wherever the table's size matters, except in filling the kernel. Missed for single changes other than `withdraw`, and for a query, where half of BIRD's time is below the machine's floor; and narrowly for a reload |
| [a cut link](../docs/benchmarks-forwarding.md#a-cut-of-3-s): packets take the backup | 1 s with a Kestrel, and 2 s without BFD | met: at worst 0.60 and 1.79 s. Missed while other programs keep the kernel busy |
| they are back after the cut | 3 s | met, at worst 2.67 s, with the same exception |
| [blips on an only link](../docs/benchmarks-forwarding.md#blips-on-an-only-link) | lose the blips and 12 s more; without BFD, no more than BIRD | met: 2.3 s more at worst, and level with BIRD within 0.1 s |
| [false suspicions](../docs/benchmarks-forwarding.md#false-suspicions) at 1% loss | none in an hour | met: none in 21.5 link-hours |
| [a provider fails](../docs/benchmarks-forwarding.md#traffic-lost-when-a-provider-fails), with a backup | 100 ms, and a twentieth of other makes | met: 15 ms at worst |
| [the first install](../docs/benchmarks-forwarding.md#the-first-install) | 1.3 times a bare writer | met: 1.19 at worst |
| [a distant failure](../docs/benchmarks-forwarding.md#traffic-lost-after-a-distant-failure): routes that move; that are dropped; a real table | 1.0; 1.2; 2.0 s | met: 0.40; 0.82; 0.42 s, and 0.43; 1.13 s when the router at the cut has `[fib]` too. On a busy machine, dropping **missed** in one run of five: 2.02 s |
| a provider of another make withdraws its table | 1.0 s | met: 0.13 s |
| examples/isp: a transit is cut, with BFD; without | 1.5; 2.5 s | both **missed** on a busy machine: up to 1.86; 3.23 s. Not measured on a quiet one since [the last changes](latches.md#what-the-last-packet-waited-for) |
| a transit is drained | no packet lost | met |
| [the forwarding lab](version-0.2/forwarding.md#the-lab), longest outage | 2 s | met with 3,000 prefixes, and **missed** with 10,000: 3.3 s |

## 2,400 daemons on 32 cores

These are the runs behind [the manual's ranges](../docs/benchmarks.md#2400-daemons-on-one-machine). A target was to hold in the worst of ten runs, and only three were made.
A cell has seeds 7301, 7302 and 7303. The two commits ran in turn, and no run was left out.

| clean after, s | 5153fae | 8bccaeb | target | outcome |
| --- | --- | --- | --- | --- |
| cut of a member with up to 1% | 0.76; 0.83; 0.89 | 0.55; 0.58; 0.55 | 0.6 | met |
| cut of a member with 10% | 1.47; 1.41; 1.04 | 0.91; 1.16; 0.82 | 0.8 with catalogs, and 0.7 with asking too | both **missed** |
| cut of the largest carrier | 1.87; 1.42; 1.88 | 1.30; 1.18; 1.49 | 1.0 | **missed** |
| its harm, router-seconds | 45.5; 34.2; 88.0 | 13.1; 14.2; 34.2 | 15 | **missed** in one of three |
| a partition | 5.75; 5.36; 4.28 | 4.64; 5.39; 4.13 | 2.0 | **missed** |
| its heal | 13.1; 11.1; 9.13 | 6.96; 6.63; 5.55 | 4 | **missed** |
| cold start | 31.9; 23.3; 21.4 | 16.0; 17.7; 17.1 | 12 | **missed** |
| peak memory, GiB | 49.6; 49.3; 48.8 | 44.6; 44.2; 43.9 | 36 | **missed** |
| broken promises, healthy resets, false suspicions, last resorts | none | none | none | met |

The first run of 5153fae waited 9 CPU seconds for the machine's host, and the other five under 2, so its cold start and heal may overstate the gain.
These misses were not profiled at this size. The targets for the real table and for several machines are not measured by these runs.

| commit, seed | event | clean, s | detection, s | harm, router-seconds | million UPDATEs | CPU until clean, s |
| --- | --- | --- | --- | --- | --- | --- |
| 5153fae, 7301 | cold start | 31.892 | | | 42.92 | 988.2 |
| | small member | 0.761 | 0.387 | 0.003 | 1.00 | 11.7 |
| | its return | 1.021 | | 0.000 | 0.20 | 11.1 |
| | carrier | 1.872 | 0.412 | 45.549 | 3.59 | 51.8 |
| | its return | 3.075 | | 0.071 | 3.50 | 79.2 |
| | member with 10% | 1.467 | 0.361 | 0.077 | 3.64 | 36.6 |
| | its return | 1.998 | | 0.000 | 0.63 | 36.8 |
| | partition | 5.748 | 1.128 | 637.905 | 16.02 | 164.1 |
| | heal | 13.072 | | 2.058 | 33.06 | 403.9 |
| 8bccaeb, 7301 | cold start | 16.043 | | | 32.53 | 497.3 |
| | small member | 0.549 | 0.375 | 0.000 | 1.19 | 9.1 |
| | its return | 0.914 | | 0.000 | 0.33 | 6.3 |
| | carrier | 1.300 | 0.435 | 13.095 | 6.34 | 32.5 |
| | its return | 1.867 | | 0.070 | 5.22 | 43.7 |
| | member with 10% | 0.913 | 0.388 | 0.020 | 3.59 | 21.9 |
| | its return | 0.888 | | 0.000 | 1.85 | 15.1 |
| | partition | 4.637 | 1.360 | 548.256 | 32.67 | 135.4 |
| | heal | 6.957 | | 0.975 | 39.56 | 212.3 |
| 5153fae, 7302 | cold start | 23.294 | | | 46.83 | 725.8 |
| | small member | 0.833 | 0.347 | 0.006 | 0.99 | 12.4 |
| | its return | 1.679 | | 0.000 | 0.18 | 11.0 |
| | carrier | 1.422 | 0.534 | 34.210 | 3.40 | 37.2 |
| | its return | 2.690 | | 0.026 | 3.17 | 63.3 |
| | member with 10% | 1.412 | 0.393 | 0.090 | 4.06 | 37.9 |
| | its return | 1.754 | | 0.001 | 0.41 | 28.5 |
| | partition | 5.358 | 0.986 | 293.940 | 19.40 | 158.4 |
| | heal | 11.114 | | 0.876 | 22.98 | 342.6 |
| 8bccaeb, 7302 | cold start | 17.677 | | | 30.97 | 547.5 |
| | small member | 0.584 | 0.361 | 0.001 | 1.02 | 10.4 |
| | its return | 0.455 | | 0.000 | 0.44 | 7.6 |
| | carrier | 1.178 | 0.576 | 14.161 | 5.74 | 30.4 |
| | its return | 1.944 | | 0.039 | 5.86 | 49.5 |
| | member with 10% | 1.157 | 0.497 | 0.014 | 4.58 | 34.9 |
| | its return | 0.846 | | 0.000 | 1.67 | 14.6 |
| | partition | 5.394 | 1.258 | 300.391 | 32.63 | 160.4 |
| | heal | 6.630 | | 0.702 | 29.83 | 203.3 |
| 5153fae, 7303 | cold start | 21.356 | | | 43.17 | 663.5 |
| | small member | 0.894 | 0.377 | 0.008 | 1.36 | 15.2 |
| | its return | 1.037 | | 0.000 | 0.14 | 7.7 |
| | carrier | 1.881 | 0.446 | 88.024 | 4.58 | 52.4 |
| | its return | 2.935 | | 0.066 | 3.60 | 75.8 |
| | member with 10% | 1.037 | 0.372 | 0.073 | 2.60 | 20.9 |
| | its return | 1.105 | | 0.000 | 0.31 | 17.1 |
| | partition | 4.281 | 1.170 | 179.833 | 15.57 | 124.7 |
| | heal | 9.125 | | 0.910 | 18.49 | 277.7 |
| 8bccaeb, 7303 | cold start | 17.059 | | | 29.91 | 526.4 |
| | small member | 0.554 | 0.406 | 0.001 | 1.38 | 11.3 |
| | its return | 0.567 | | 0.000 | 0.36 | 7.5 |
| | carrier | 1.487 | 0.525 | 34.170 | 7.65 | 41.4 |
| | its return | 1.668 | | 0.064 | 6.09 | 44.8 |
| | member with 10% | 0.817 | 0.360 | 0.013 | 2.81 | 17.1 |
| | its return | 1.130 | | 0.000 | 1.63 | 14.3 |
| | partition | 4.133 | 1.079 | 194.936 | 26.64 | 120.0 |
| | heal | 5.550 | | 1.010 | 24.54 | 168.8 |
