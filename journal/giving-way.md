# Giving way on a crowded host

**The problem.** In a partition of 1,000 daemons on 8 cores in standard BGP, neighbors kept a cut link's routes for 14.3 to 41 s, where promise 2 allows 14.
This is [bug 720](bugs/720-failovers-starve-behind-other-work.md).

## The roofline

A partition with seed 921 takes about 300 million routes away, and changes about 800 million in all. No variant below sent fewer than 67 million UPDATEs, which have about 80 bytes and 2.6 prefixes each.
An UPDATE costs 0.7 to 0.9 µs at both ends together, and [little of that can go](standard-bgp.md#what-is-left). With the withdrawals, the best run took 91 processor seconds, and 8 cores have 112 within the deadline, of which detection takes 15 to 35.
The unchanged daemon sent 110 million in 141 s. So removing work could at best reach the deadline, with no slack.

But promise 2 covers only the first hop. The latest routers were small ones whose iBGP neighbor had lost its main provider. That neighbor needs about 170 ms for the whole repair, and gets about 7 ms in each second.
Its reader can take one socket buffer in each round of the scheduler, and a table is about 45 of those. So the order of work *among* daemons decides, and that is Linux's.

## The design

A daemon cannot ask for more of a processor, but it can ask for less. After a large loss, it pauses other announcements whenever it has had to wait for a processor, for as long again and at most 1 s.
Withdrawals, lone changes and the failovers of its own links go on. Paused routes also collapse, so fewer dead backups are announced. The merging of rows, a tenth of the profile, waits too.
A failover that is still owed in UPDATEs 6 s before its deadline becomes a withdrawal, which takes about a tenth of the bytes.

This takes thresholds and a timer, since no invariant tells a daemon what else runs on its host. Other programs do not give way, so the pauses end after 10 s, or sooner if a hold time is under 9 s. They begin at most once in 28 s.

## The result

Four meshes ran side by side on a fresh machine with 32 AMD EPYC cores and Linux 6.18. Each played its partition several times without churn, and a switch turned the measurement of waits on and off.
Cells are the seconds until the last lost route left a neighbor, and until the mesh was clean. In this first round the pauses could last for 14 s.

| 1,000 daemons on 8 cores | without | giving way |
| --- | --- | --- |
| standard BGP, seed 921 | 21.3; 22.0 | **14.07**; 15.6, and 12.8; 16.3 |
| standard BGP, seed 72001 | 41.4; 42.4 | 10.2; 16.5 |
| many origins, seed 931 | 13.6; 14.7 | 10.0; 13.7, and 10.6; 14.7 |
| the filtering chain, seed 9425 | not run; at least 24.7 [earlier](crowded-deadlines.md) | 12.7; 53, with a heal of 88 |

**So promise 2 has no slack yet in standard BGP:** one router was 0.07 s late in one run of three. The cold starts took 58, 62, 67 and 66 s in the order of the rows, so three broke promise 3.

A second round, on another such machine, had the final 10 s. It left the other routes 4 s of their own deadline, and made little difference to the worst router.

| | without | pauses for 14 s | for 10 s |
| --- | --- | --- | --- |
| standard BGP, seed 921 | | **14.4**; 16.2, and 12.2; 15.6 | **14.2**, 13.4, 13.99 and **14.4**; 14.7 to 15.8 |
| dense, seed 72005 | 10.6; 12.2, and 9.4; 9.8 | | 11.2; 12.6, and 11.6; 12.9 |
| the filtering chain with 600 daemons, seed 72003 | | | 8.1; 14.4, and 10.6; 14.8, with heals of 33 |

The dense mesh makes about 40% fewer route changes, but its last router is 1 to 2 s later. Cold starts did not change. Side by side, with and without giving way, standard BGP took 55.5 and 54.0 s, the chain of 1,000 took 48.0 and 48.8, and many origins **61.3 and 63.8**.
Nothing was tried for that last cold start, nor for the chain's heal.

Beside 32 busy loops on its core, one daemon replaced 40,000 withdrawn routes in 4.1 and 5.4 s, where 0b9a948f took 1.8 and 2.4. With 600 routes it took 0.2 s, since Linux promptly wakes a daemon that has slept.

## What each idea gained

These are single partitions with seed 921 on Linux 7.3, beside compilers on other cores. The same heal took 25 to 37 s by that noise, so differences under a third mean little.
[The switches](experiments/giving-way-switches.patch) apply to 0b9a948f.

| change | last lost route, s | processor seconds | million UPDATEs |
| --- | --- | --- | --- |
| none | 14.3 | 141 | 110 |
| holds of 4 s for sources that cannot be asked | 18.9 | 161 | 78 |
| that, no trust in fresh backups, and withdrawals read first | 17.7 | 145 | 73 |
| withdrawals read first, and no announcements while input waits | 15.4 and 19.6 | 114 and 134 | 81 |
| that, with reads of 256 KiB and a longer pause | 17.6 | 129 | 90 |
| withdrawals read first, and failovers withdrawn after 7 s | 24.0 | | |
| every failover withdrawn at once, with merges put off and longer output | 16.7 | | |
| **giving way for 10 s from any wait of 150 ms, with merges put off** | 11.3 | 91 | 71 |
| that, with withdrawals read first and longer output | 12.6 | 97 | 67 |
| that, from waits of 40 ms, and failovers withdrawn after 8 s | 11.5 | | |
| giving way from waits of 400 ms, with merges put off only during a pause | 15.8 | 115 | 70 |
| that, but new routes do not pause | 18.1 | 135 | 79 |
| giving way only once 256 rows have no route at all | 15.0 and 15.0 | 116 and 120 | 77 and 81 |

A hold of 2 s took the cut of a large member from 64 million UPDATEs to 3.8, but its repair from 7 s to 12. Giving way took it to 14 million and 4.3 s.

**Wrong guesses.** Longer holds and an order among a daemon's own jobs save UPDATEs, but the daemon that is late still gets no more time.
Giving way in every overload took a cold start from 480 million UPDATEs to 561, and to 68 s. So bad news must now outweigh good news.
Counting only prefixes without any route starts too late, since dead backups come first. With that rule, a slower machine and a harsher partition went from 27.8 s only to 22, whatever the threshold of waits.
