# What long campaigns found

The tests run few seeds. [The long campaign](#version-020s-campaign) and about 60,000 seeds before it, from 771000000 to 773300000,
met faults that show once in thousands.

| seed | what failed | cause | outcome |
| --- | --- | --- | --- |
| 771200157, `--route-server` | `history` showed an old path as the present one | an offer's id was freed and used again within a second, and passed for the same route | mended: the path is compared too |
| 771102054, `--features` | a neighbor kept a route that a reload had forbidden | a reload passed over recipients that were due a route, even if that waited for the kernel | mended |
| 773200209 and five more, `--route-server` | a reload of export rules sent a client the route that it held | where MEDs tangle the ranking, every client that might be affected was marked | mended: a reload moves no offer, so it walks the real ranking |
| 772203541, `--route-server` | a lost route seemed to outlive promise 2 | its backup read just the same, and changed again before the router was idle, when alone the monitor looked | the monitor now looks at the change too |
| 780058181 | a session outlived its hold time by 1.3 s | the daemon excuses a silence for a second after it has read a backlog, and looked again only every 0.5 s, so up to 0.5 s after the excuse had ended | mended: it looks as the excuse ends. [See below](#a-second-that-lasted-longer) |

The long campaign began on f792237. One of the six repeats, 780200474, was in it. It went on with 8d3d5e5, which has the third and fourth rows' changes,
and its seeds with `--route-server` were all run on that. The fuzzers ran on f792237.

## A second that lasted longer

Seed 780058181 was first put down to two thresholds: the daemon takes [1 KiB](crowded-hosts.md) for a backlog, and the monitor 16 KiB. That guess was wrong.
A trace of the hold timer, with a hold time of 3 s, showed this:

| time | |
| --- | --- |
| 4.728 s | the neighbor's last bytes arrive, and stay unread |
| 7.702 s | they are read, which excuses silence until 8.702 s |
| 7.728 s | the hold time is over. The timer looks now, at 8.009 s and at 8.509 s, and next at **9.009 s** |
| 8.728 s | the monitor's limit: the hold time and a second |

The excuse itself was within the limit, as is any that begins before the hold time is over. So the daemon was mended and the check is unchanged.
`tests/sim/stories/hold_timer_test.cpp` tells the story without a seed, with the read at 30 places between the timers, and requires the end within 10 ms of that second.

## Version 0.2.0's campaign

100,000 fresh seeds took 5 hours on AMD EPYC cores, and announced 900 million routes. One failed, through a bug that has been mended.

| options of `campaign` | `--first` | `--seeds` | failed |
| --- | --- | --- | --- |
| | 780000000 | 76,000 | 1 |
| `--features` | 780100000 | 14,000 | 0 |
| `--route-server` | 780200000 | 7,000 | 0 |
| `--compare` | 780300000 | 2,000 | 0 |
| `--storms` | 780400000 | 600 | 0 |
| `--storms --features` | 780500000 | 400 | 0 |

Each of that version's fuzzers ran for 63 minutes of processor time, as three jobs that began with `tests/fuzz/seeds`, and none found anything.
In millions of inputs: `message` 1.6, `groups` 0.35, `config` 16, `prefix_file` 8.0, `control` 17, `bgpq4` 45, `rtr` 9.2 and `bfd` 33.
