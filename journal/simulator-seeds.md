# Fresh seeds after the last fixes

71,661 seeds from 9000000000 up, of which 27 failed. The aim was 100,000, and time ran out. Each seed ran once, with one build.
Batches that were stopped for a new build are not counted unless they were run again. Such batches had two more failures, 9000068730 and 9000072614, and both failed with the last build. The first has since been mended.

Each column has seeds and, in brackets, failures. The last three builds were made just before the named commits were rebased, so they lack some unrelated changes.

| options | ee34235 | 206b6c3 | f9a9514 | f88f02f |
| --- | --- | --- | --- | --- |
| none | 21,700 (7) | 18,550 (0) | 8,400 (0) | 1,750 (0) |
| `--features` | 2,400 (0) | 2,250 (0) | 600 (0) | 450 (0) |
| `--liars` | 1,280 (0) | 1,200 (0) | 400 (0) | 160 (0) |
| `--liars --compare` | 320 (1) | 300 (0) | 100 (0) | 40 (0) |
| `--overlaps` | 1,500 (2) | 1,500 (0) | 500 (2) | 200 (0) |
| `--overlaps --compare` | 480 (0) | 450 (0) | 150 (0) | 30 (0) |
| `--overlaps --features` | 480 (2) | 450 (0) | 150 (0) | 60 (0) |
| `--reloads` | 15 (0) | 16 (0) | 5 (1) | 1 (0) |
| `--reloads --route-server` | 15 (0) | 15 (0) | 5 (0) | 2 (0) |
| `--route-server` | 2,400 (2) | 2,100 (5) | 750 (0) | 150 (0) |
| `--storms` | 45 (1) | 48 (1) | 15 (0) | 6 (0) |
| `--storms --behind` | 45 (3) | 45 (0) | 18 (0) | 3 (0) |
| `--storms --behind --liars` | 30 (0) | 32 (0) | 10 (0) | 2 (0) |
| `--storms --features` | 15 (0) | 15 (0) | 6 (0) | 2 (0) |
| all | 30,725 (18) | 26,971 (6) | 11,109 (3) | 2,856 (0) |

## The failures

Seeds are given without the leading 90000. Unless it is marked open, each passed when it was replayed with the last build.

| cause | seeds |
| --- | --- |
| [254](bugs/254-detour-keeps-a-lost-route.md): a detour kept a lost route | 04939 (`--route-server`), 19806 |
| [255](bugs/255-twin-during-a-sweep.md): announced before the kernel had it | 25407 |
| [256](bugs/256-next-backups-source-keeps-our-route.md): a route server kept the lower AS's route | 36348, 38435, 46296 (`--route-server`) |
| [257](bugs/257-spin-while-end-of-rib-waits.md): a spin | 64988, 66896 (`--overlaps`); 70954 (`--reloads`) also spun, and was not traced |
| [258](bugs/258-detour-for-a-lost-colleague.md): a needless detour, mended after the last build | 68730 |
| [259](bugs/259-backup-waits-after-a-pause.md), open: a late backup after a pause | 72614 |
| what is left of [272](bugs/272-pause-begins-anew.md), open | 05905 (`--storms --behind`). It passed when new routes did not wait for input after the pause. That trial was not kept, and the seed has since come to pass without it |
| the detour for a lost preference, since undone | 07876 (`--storms --behind`), 13107, 15758 (`--storms`) |
| the monitor: a second detour, after a route in a catalog had ended the first | 06764 (`--route-server`), 09655, 13977 |
| the monitor: two sources offered the very same route | 15723 (`--overlaps`) |
| [350](bugs/350-equal-backup-lost-behind-the-kernel.md), open: an equal backup is lost while the kernel stalls | 19604 (`--overlaps`). The last build's monitor was too loose to see it |
| the monitor: a detour after a swamped router's pause | 17733 (`--storms --behind`), which first failed as 05905 did |
| the monitor: a doubt that came during a detour | 29404 (`--overlaps --features`) |
| not traced, since they passed after the fixes above | 22378, 23167, 29427 (`--overlaps --features`), 31523 (`--liars --compare`), 54200 and 58053 (`--route-server`), 57150 (`--storms`) |

## Fresh seeds at f3767149

15,688 seeds from 8100000000 up ran once each, and 10 failed. The kinds that take seconds for a seed got only a few dozen, for lack of processor time.

| options | seeds | failures |
| --- | --- | --- |
| none | 3,250 | 0 |
| `--features` | 2,600 | 1 |
| `--liars` | 1,560 | 0 |
| `--liars --compare` | 360 | 0 |
| `--meds` | 1,560 | 7 |
| `--overlaps` | 1,300 | 0 |
| `--overlaps --compare` | 300 | 0 |
| `--overlaps --features` | 480 | 0 |
| `--reloads` | 36 | 0 |
| `--reloads --route-server` | 24 | 1 |
| `--route-server` | 1,950 | 1 |
| `--storms` | 72 | 0 |
| `--storms --features` | 36 | 0 |
| `--upgrades` | 1,440 | 0 |
| `--upgrades --features` | 720 | 0 |

All are open. Each was traced by printing every router's choices for the failing prefix.

| seeds | cause |
| --- | --- |
| `--meds` 8100034066, 8100050001, 8100082080, 8100114002, 8100114083, 8100130044 and 8100178033 | [156 at borders of other makes](meds.md#the-seeds-that-no-longer-settle). In each, a client that keeps its MEDs alternates between two eBGP routes of its own, and its reflector follows. So it is with 780197, 7900072, 7900180 and 8300000038, which other campaigns found |
| `--reloads --route-server` 8100015000 | [816](bugs/816-old-deadline-withdraws-a-clients-route.md) |
| `--features` 8100113154 | 0.3 ms after a link became suspect, r3 announced that link's route, while its kernel already used the backup. By reading, the kernel moves all routes at once and the table in slices, and a suspect link's route may be announced in between. That is not proved. The seed passes at 0b9a948f |
| `--route-server` 8100195118 | Under 1 ms after r4 asked for a refresh, and at a reload, the monitor found r0 late by 4.3 s with a route for r4. It counts from r0's last change of that route, which came before their session. Whether the router or the monitor is wrong is not known. It fails at 0b9a948f too |

`--meds` 920038, 921127, 7710010 and 7710092 also fail, at 350067ea and after it. They were not traced. Three never settle, and in 921127 a router's last UPDATE is not its choice, which is how the check words a flap that it catches between the two.

## Fresh seeds after 2545a932

Fresh seeds ran in 19 to 25 combinations of options while the fixes below were made. Those that take seconds for a seed got only some dozens.

| seeds from | the build | seeds | failures |
| --- | --- | --- | --- |
| 94000000000 | 2545a932 | 7,666 | 7 |
| 95000000000 | with three changes to the monitor | 16,082 | 5 |
| 96000000000 | with the fixes of 816, 927 and 1311 | 5,737 | 3 |
| 97000000000 | with those of 1310 and 1312 | 6,322 | 0 |
| 98000000000 and 99000000000 | with sweeping waves | 5,851 | 1 |

The table of causes also has the seeds that were open before.

| seeds | cause |
| --- | --- |
| `--meds` 94000082028 | [1310](bugs/1310-a-twins-withdrawal-is-lost.md), fixed |
| `--overlaps` 96000040046 | [1312](bugs/1312-a-stay-lasts-too-long.md), fixed |
| `--reloads --route-server` 8100015000, 95000011001 and 99000019000 | [816](bugs/816-old-deadline-withdraws-a-clients-route.md). The last still fails |
| `--route-server --upgrades` 96000028056 | [1313](bugs/1313-an-upgrade-sweeps-routes-into-a-wave.md), open |
| `--aggregates --features` 96000101053 | Open, and on 4b15e60b too. A new own route inside an aggregate waited over 2 s for a neighbor that could not be heard. The cause was not found |
| `--meds` 91028289 and 91027272 | [156 at borders of other makes](meds.md#the-seeds-that-no-longer-settle), open. In each, such a client alternates between two eBGP routes, and its reflector follows |
| `--meds` 920038, 921127, 7710010, 7710092, 94000082002, 94000101010 and 95000044007 | Likely the same. Each passes once all clients decide as Kestrel does, as do the two above |
| 93000000 | The monitor. A route was replaced during a cut, and so kept that cut's deadline, as the manual says. The monitor counted from the link's return |
| `--quick-bfd --rests` 91032074, 94000057072 and 94000076028 | The monitor. A resting BFD stopped just before a cut, and the monitor allowed only the 2 s of a link without BFD |
| `--features` 94000040097 and 95000040030 | The monitor. Routes that stay when a link's state changes count towards a wave, and it did not count them |
| `--overlaps --compare` 95000008003 | The monitor. After its own pause, a router had given up on a busy neighbor, whose routes then began a new wave |
| `--overlaps` 94000121040 | Not traced. It has the symptom of those three, and passed after their fixes |
| `--liars --compare` 95000005007 | The liars. The end of a poor link restarted their questions, so one was open when promise 3 was checked |
