# Dead routes outlived the deadline in a partition of 1,000 daemons

This also covers bugs 2, 8, 40 and 43. **It is mended for catalogs, but with no slack where a tenth of the prefixes have two origins. It is open for standard BGP.**

**Found by:** the lab, on small machines and on 8 cores of one.

**How it showed:** After a partition of the dense mesh, the neighbors of hubs kept lost routes for up to 32 s, and millions of working routes were withdrawn.

**Cause:** A build that logged each second's turns, work and unread bytes showed where late routes waited. Losses were noticed within 2.5 s, nearly always. A hub
gets 13 to 18 ms of processor time a second, and its turn took 2 to 8 s. Beside [the spin](082-output-spins.md), in the order found:

1. A sweep took three or more turns, each of which also read all input.
2. The backups for a hub's own links were held for 5 s, which the length of a turn made 8 to 10. They then queued among all other replacements.
3. A route had often moved to a colleague's link to the same network, unseen by neighbors. Its end then counted as a new loss, or as none.
4. A starved hub looked mute, so its neighbors announced dead backups. The hubs' own announcements kept every other daemon busy, which starved the hubs. Questions took a quarter of their time.
5. Routers that had lost most of their links buried their colleagues under dead backups.
6. Over a third of the host's time went on turns of under 0.8 ms, and 60% if nothing was announced. Such a turn meets cold caches, and wakes every neighbor that it writes to.
   These routers were never *behind*, so they also went on announcing. Those with a deadline to keep were left 6 ms a second.
7. Part 3 missed a colleague's route if the colleague replaced it, or noticed the cut before we did.

**Fix:** In the same order:

1. The later a router runs, the more of a loss it sweeps in a turn, and the more rounds of withdrawals it sends.
2. Those replacements have a lane of their own, ahead of the others, and their hold is shortened by lateness, not lengthened.
3. A colleague's route to a network to which our own link has failed counts as cut off too.
4. A router that keeps running late takes no source for mute. One that is behind after a cut ignores questions, and sends other announcements only every 4 s.
5. It withdraws from internal neighbors first.
6. The daemon reads from the scheduler how long its turns wait. In a *storm* on a crowded host it rests for up to 0.5 s between small turns, and for the first 6 s acts as one that is behind, and asks nothing.
7. A stale route remembers its exit, and the sweep of our own cut marks it.

**Cost:** A router that is behind after a cut delays other announcements by up to 4 s, and its neighbors hold their backups for up to 5 s. In a storm on a crowded host that is 6 s, in which
an internal neighbor can be without the backup, and each hop takes up to 0.5 s longer. The dense mesh's partition is no slower for it: 20 to 25 s, against 30 to 36 with e131e18.

**Test:** `WhatALostLinkCarriedIsReplacedBeforeAllElse` and `AfterACutARouterThatIsBehindWithdrawsAtOnceAndAnnouncesEveryFewSeconds` in `long_job_test.cpp`, and
`ARouterThatIsBehindDoesNotHoldWhatItsOwnLinkCarried` in `asking_test.cpp`. `crowded_host_test.cpp`, `crowding_test.cpp` and `Resting` in `event_loop_test.cpp` have parts 6 and 7, and `kestrel-sim campaign --storms --behind` simulates such routers.
`tests/system/deadlines/test_thousand_daemons.py` has the meshes, and runs with `--full-size`.

## Runs

All have 1,000 daemons on 8 cores of an AMD EPYC virtual machine whose other 24 were compiling and testing. That moved the processor time of one mesh's cold start between 280 and 450 s, so single runs
are rough. *Latest* is the last dead route to leave a lost link's end or its neighbor, by a lab that listed them all; the deadline is 14 s.

With all seven parts, and `--cut small,carrier,large,partition,withdrawal`, one run each:

| mesh | cold start, s | latest after the small member, the carrier, the large member; the partition | the partition's repair, s | last resorts | promises |
| --- | --- | --- | --- | --- | --- |
| `--shape dense --seed 911` | 36 | 3.0, 5.3, 5.4; 9.3 | 20 | 1 | held |
| `--shape dense --seed 27011` | 45 | 5.2, 5.0, 5.9; 10.8 | 23 | 11,164 | held |
| `--shape chain --seed 925` | 49 | at most 4.7 | 38 | 0 | held |
| `--multi-origin 0.1 --seed 931` | **65** | 2.1, 6.5, 6.7; 10.8 | 21 | 32 | **3 broke** in the start, which took 48 s on an idle machine |
| `--multi-origin 0.1 --seed 27013` | 54 | 3.5, 8.8, 4.5; **14.06** | 23 | 15 | **2 broke,** for one path at one router |
| `--faults 100 --seed 27012`, in place of the cuts | 27 | 11.8 of all faults | | 0 | held |

None reset a healthy session or suspected a healthy link. They ran on builds between 84d2fe7 and 7896b3a.

### Later builds

The other cores were busier still, and some ran a second such mesh. Each row is one run.

| mesh | build | cold start, s | its processor s | latest, s | last resorts | promises |
| --- | --- | --- | --- | --- | --- | --- |
| `--multi-origin 0.1 --seed 27013` | about 1fb930c | **69** | 511 | under 9 | 5,012 | **3 broke** |
| `--shape dense --seed 28011` | the same | 47 | 347 | 8.2 | 462 | held |
| `--shape chain --seed 28021` | the same | 34 | 260 | 6.0 | 39 | held |
| seed 931 with [many origins](150-many-origins.md) | the same | **61.5** | 472 | 10.4 | 261 | **3 broke** |
| `--shape dense --seed 911` | about faf7542 | 59 | 453 | **17.7** | 110,809 | **2 broke** |
| the same, with `--equal-shares` | the same | 55 | 426 | **16.4** | 50,270 | **2 broke** |
| the same, with a partition alone and usual shares | the same | 54 | 407 | **15.9** | 945 | **2 broke** |
| the same | ee34235 | 57; 50 | 434; 381 | **16.7**; 7.5 | 68,924; 81 | **2 broke**; held |
| the same | 8226e9b | 50; 51 | 377; 377 | **15.4**; **14.2** | 97,705; 3,077 | **2 broke** in both |
| `--shape dense --seed 911` | 1f4c7df | 55 | 419 | 12.9 | 18,075 | held |
| `--shape chain --seed 925` | the same | 46 | 353 | 5.1 | 43 | held |
| `--multi-origin 0.1 --seed 931` | the same | **72** | 551 | **15.2** | 894 | **2 and 3 broke** |

One more run of faf7542 shared its 8 cores with tests and compilers. It started in 208 s, and broke both promises. In standard BGP a start took 78 to 93 s, and a heal 66 s.

So the build that held above also fails on a slower machine. The fixes since 8226e9b cost a cold start about a tenth more processor time: 122 against 134 s with 500 daemons, and 175 to 182 against 187 to 203 s under a profiler, which showed no one cause.

Not run: the history check at this size, and a search for the density up to which the promises hold.

### The way to parts 6 and 7

One partition each of `--shape dense --seed 911`. The processor time of the cold start shows how slow the machine was.

| build | cold start, processor s | latest, s | last resorts |
| --- | --- | --- | --- |
| 9432fff, with parts 1 to 5 | 323; 402 | over 14; 16.7 | 265,182; 7,152 |
| no rest, but no announcement for 10 s after any blame, and failovers after 5 s; after 10 s | 358; 305 | 13.9; 14.4 | 6; 1,533 |
| rests alone | 283; 341 | 7.3; 13.3 | 0; 31,293 |
| rests that a session's timer ends | 364 | 13.7 | 21,552 |
| rests, a crowded router counts as behind, and it asks nothing | 337 | 8.2 | 42 |
| the same, but it asks; but a session's timer ends the rest | 395; 344 | 13.1; 13.8 | 199; 627,638 |
| the same, with pauses of 7 s and not 4 | 382; 367 | 16.8; 11.5 | 525; 13,459 |
| pauses of 8 s; and rests of 1.2 s | 324; 359 | 12.0; 12.9 | 38,799; 96,134 |
| pauses of 6 s, and part 7 | 452 | 9.5 | 1,277 |
| one such pause, only once several networks are blamed | 348 | 9.8 | 120 |

With the long pauses nearly all routes had gone by 6 s, and the few late ones were those of part 7.

### The way to parts 1 to 5

The same partition, which some runs repeated. Each row includes those above it, unless it says otherwise.

| build | cold start, s | latest, s | late routes | million UPDATEs | last resorts |
| --- | --- | --- | --- | --- | --- |
| e131e18 | 37; 45 | 24.8; 31.7 | 2,411; 3,049 | 30; 34 | 9.7; 13.2 million |
| no spin | 38 | 21.3 | 835 | 36 | 333,068 |
| part 1 | 39 | 20.8, with no source taken for mute | 551 | 35 | 425,990 |
| part 2 | 34 | 18.1 | 184 | 35 | 1,242 |
| no source is taken for mute | 34 | 19.3 | 221 | 36 | 785,667 |
| and questions are ignored at 0.1 s of lag | 34 | 17.3 | 34 | 31 | 3,171 |
| part 3 for lost routes only, without the last two | 42 | 18.9 | 98 | | |
| announcements wait while the lag is over 0.3 s; no source is mute | 42 | 17.9 | 58 | 19 | 99,744 |
| the same, and questions are ignored | 42 | 16.6 | 23 | 19 | 73 |
| all but part 5, with *behind* meaning 0.25 s of lag | 30 | 17.5 | 15 | 20 | 327 |
| all, the same | 30 | 12.2; 13.6 | 0; 0 | 19; 22 | 7,416; 9,290 |
| all, with 0.1 s of lag | 30 | 11.3 | 0 | 19 | 5,117 |
| *behind* means a long round of reads, and only then is no source mute | 42 | 27.3; 20.5 | 529; 103 | | |
| parts 1 to 5: the same, but no source is mute for any late router. Other tests took about a quarter of these cores | 39 | 20.5 | 687 | | |
| beside those tests, *behind* by 0.1 s of lag again; by a round of reads of 0.03 s | 39 | 24.5; 23.3 | 711; 581 | | |
| parts 1 to 5, on cores of its own | 38 | 17.4 | 44 | 20 | 21,380 |

The other meshes ran once each, with every kind of cut, and with *behind* by 0.1 s of lag:

| tiered | cold start, s | latest after the small member, the carrier, the large member; the partition | last resorts | heal, s |
| --- | --- | --- | --- | --- |
| `--multi-origin 0.1 --seed 931` | 48 | 3.0, 6.7, 5.2; **21.3** | 2,941 | 38 |
| `--seed 921`, run with `--plain` | **73** | 3.5, 13.3, 7.4; **24.0** | 5.3 million | 51 |

With parts 1 to 5, `--shape chain --seed 925` with only the partition kept every promise: a cold start of 44 s, a latest of 12.0 s, a repair of 46 s, and no last resort.

No run that was played to its end reset a healthy session or suspected a healthy link.

## What is left

With `--multi-origin 0.1`, the routers with deadlines still need nearly all the time that there is.

Standard BGP: `--seed 921` with `--plain` loses 474 million routes in its partition. Their withdrawals alone come to about 6 GB, and cost about 15 ms a MB to write and read: an estimated 12 s
of all 8 cores, after 2 s to notice the cut. With rests the latest was 27.6 s, with 6.4 million last resorts. Readers that are starved look slow, and so get replacements, of 25 times the bytes, in place of a last resort.

A trial build began its last resorts earlier, by a turn's length for each 14,000 lost prefixes, and spared no slow reader. The latest was 18.8 s, with 45.7 million last resorts and the same harm (1,679 router-seconds against 1,623).
The machine was about 1.3 times slower than when idle. It was not kept, since it did not keep the promise either.

### Putting off a flood

Counters in each daemon showed that about half of that partition's withdrawals, 610 million, come from the ends of lost links, and take about 65 of the 100 processor seconds before the deadline. The rest only pass the news on,
and have later deadlines. So in [this design](../experiments/putting-off-a-flood.patch) a router on a crowded host that loses many routes in UPDATEs sends only what its own links carried, and puts the other withdrawals off.
One partition each, on a machine where the unchanged daemon's start took 78 to 93 s:

| others' withdrawals wait for | own failovers become last resorts | latest, s | paths after 14 s | harm, router-seconds |
| --- | --- | --- | --- | --- |
| unchanged | at their deadline | over 14 | 7,053 | 1,364 |
| 6 s | at their deadline | 29.7 | 5,549 | 1,477 |
| 11 s | at their deadline | 30.5 | 701 | 1,612 |
| 11 s | at once | 25.3 | 476 | 1,679 |
| 11 s | after 4 s | 29.0 | 656 | 1,590 |
| 13 s, and with [214](214-colleague-carried-all.md) mended | at once | **12.7** | 0 | 1,973 |
| 11 s, while turns wait 100 ms and not 20, as in the patch | by the router's lateness | 22.4 | 852 | 1,221 |
| 12 s, while turns wait 50 ms | the same, but sooner | 26.3 | 1,345 | 1,739 |

The last to finish are small routers, which get 10 ms of a processor a second and must read 2 million withdrawals at 0.1 µs each. They are in time only if nearly every other daemon stands still for the whole deadline.

So one setting kept promise 2, once. **It was not kept.** A daemon cannot tell whether its host is crowded by the mesh or by other work. On any border whose turns wait 20 ms, it would keep a withdrawn table at its neighbors for 13 s at each hop, and withdraw
every route that has a backup after a cut. That would be worse, and more common, than the miss. A profile of the partition has no function over 7%, so there is no one piece of work to remove either.

## Failed attempts

| design | what happened |
| --- | --- |
| run the table and send withdrawals after each 0.5 s of a round of reads | latest 29.0 and 23.9 s. Each such step has fixed costs, and one round took 18 s |
| search for overdue rows three times the lag ahead, and send them out of turn | 25.5 s, and 17.3 to 23.3 s with larger reads. Out of turn, each twin takes a record: one hub sent 103,000 in a turn |
| pause between rounds of announcements for two or three times the lag, up to 1.5 s | 17.7 to 19.0 s. A hub's turn is longer than that anyway |
| let announcements wait whenever the router is late, with no cut | heals took 19 to 27 s against 14, as good news hunts more |
| count the 4 s from when output last caught up | 17.5 s. A turn of over 4 s then never waits |
| take lag alone for being behind | the simulator's late routers, which have time to spare, broke its limit of 2 s for a replacement in 15 of 16 storms |
| count a crowded router as behind after any cut, with pauses of 6 s throughout | the chain's partition took 57.7 s, against 32.5 with one pause |
| rest whenever the host is crowded | a chain with 60,000 prefixes started in 17.8 s against 12.2, with half as many UPDATEs again, as holds ran out during rests |
