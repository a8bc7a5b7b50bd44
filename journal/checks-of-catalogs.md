# Checking the promises after catalogs and asking

Catalogs, asking and the new rules for suspect links replaced most of output at once. So every promise was checked again, with fresh seeds,
by someone who had written none of it. The machine had 32 cores, at a load average of 10 to 190. [promises.md](../docs/promises.md) and
[the history check's README](../tests/history/README.md) list the promises, and the check of each.

## The round after WAIT, at 90c0ff0

The real daemons were 90c0ff0 with the first of the two changes below. Each campaign ran once, on 24 cores at a load average of about 30.
The table is the realistic one, with a tenth of the prefixes at two origins, or 2% in 13102, 13103 and 13106. History campaigns have `--hold 9 --drop-packets`, except 13104 and 13111.

| seed | daemons, prefixes, faults | with | verdict |
| --- | --- | --- | --- |
| 13101 | 40, 4,000, 100 | `--fib --multipath 4` | all held |
| 13102 | 100, 30,000, 200 | | all held |
| 13103 | 60, 20,000, 100 | standard BGP everywhere | all held |
| 13104 | 60, 30,000, 200 | `--hold 3`, 35% on 5153fae without its route groups | all held |
| 13105 | 80, 30,000, 200 | provider chains: 37,526 questions and 10,561 WAITs | all held |
| 13106 | 60, 30,000, 200 | two route servers, 25% plain, `local_as`, commands, blackholes | all held |
| 13107 | 50, 20,000, 100 | reloads, a route server, 25% plain | all held |
| 13108 | 40, 30,000, 240 | four minutes of churn, in which 4,291 names were forgotten | all held |
| 13109 | 60, 30,000, 100 | dense | all held |
| 13111 | 40, 20,000, 100 | `--hold 9 --bfd` | all held |
| lab 13121 | 80, 50,000, 30 | 30% on 5153fae, 20% on BIRD | all held |
| lab 13122 | 80, 100,000, 30 | provider chains, a withdrawal and a partition | all held |

Three campaigns on 13a36d7 (13051 to 13053) held too, although that build could spin. Only the simulator found that.

| build | simulated seeds | failed |
| --- | --- | --- |
| 13a36d7 | 2,112 from 1305000000, in five sets of options | 4, all by the first fault below |
| 90c0ff0 with the first change | 840 from 1306100000, and 7,162 from 1310000000 in twelve sets | 2: the second fault, and 1306130063 |
| with both changes | 1,808 from 1320000000, in four sets | 0 |

| seed | what happened | cause | the change that mends it |
| --- | --- | --- | --- |
| 1305110015 `--overlaps --compare` | **a router spun, and sent one neighbor nothing more** | the pages of lone changes used up the round, so no withdrawal made room for them. Since f0bee34 they then stay owed | the other withdrawals get a round of their own |
| 1310000012 | after a reload, a new route slept until the next timer | since f0bee34, routes that wait for a revision are no work, and nothing asked for the turn that lets them go | `Exporter::run` asks for that turn |

Both changes are in b4d6e01, and both seeds are now tests. That commit also has [the wait for a route that comes early](good-news.md). On 28bef31, just after it, one campaign held (seed 14001: 80 daemons, 30,000 prefixes, 150 faults), and so did 800 fresh seeds in four sets.

These seeds fail on 7794685 too, and were not traced to their end.

| seed | what happened |
| --- | --- |
| 1306130063 `--overlaps --compare` | a replacement was owed past its deadline, to a neighbor whose link was cut |
| 231800498 `--route-server` | an own route did not replace a learned one at an internal neighbor in time |
| 231080427 `--features` | a route was withdrawn in spite of a backup, before a last resort was due |
| 231500614 `--storms --features` | a kernel still shared a prefix's traffic with a second next hop |

Every change to a checker or fault test from 7794685 to 90c0ff0 was read. These ask for less than before, each with cause.

| change | finding |
| --- | --- |
| the simulator gives a late router that has asked 5.3 s, not 2 s | as `docs/output.md` now says. Any question to that source counts, and not only one about that prefix. Promise 2's own clock is unchanged |
| the lab counts from a paused router's resend | the neighbor cannot know better. `docs/promises.md` now lists it |
| the seeds of past failures went | d7e8eec says that they no longer replayed those failures, which was not tried again. More seeds run in their place |
| `liars_test.cpp` does not time routers that keep saying WAIT | that case is new, and mute routers are now timed |

A session that the relay itself stalls in both directions counts as lagging, so its reset is excused. Before ea0182c that hid 15 such resets in one cold start, which showed only in its length.

## The round at f872041

History campaigns have overlapping kills, power losses, pauses, cuts, partitions, resets and slow readers, with churn on the realistic table.
All but 9902 have `--hold 9 --drop-packets`. Each ran once.

| seed | daemons, prefixes, faults | with | verdict |
| --- | --- | --- | --- |
| 9901 | 100, 30,000, 200 | | the five promises held. **One dead link stayed a last resort** (7, below) |
| 9902 | 80, 30,000, 200 | `--hold 3`, 35% on version 0.2.0, a tenth with two origins | all held |
| 9903 | 60, 30,000, 200 | two route servers, 25% plain, `local_as`, commands, blackholes | all held |
| 9905 | 50, 20,000, 100 | reloads, a route server, 25% plain | all held |
| 9906 | 80, 30,000, 200 | provider chains | all held |
| 9907 | 40, 4,000, 100 | `--fib --multipath 4` | all held |
| lab 9904 | 80, 50,000, 30 | 30% on version 0.2.0, 20% on BIRD | all held |
| lab 9908 | 80, 100,000, 30 | dense | all held |
| lab 9404 | 100, 200,000, 40 | 25% on BIRD, a tenth with two origins | **promise 2 was missed** (8, below) |

| options of `kestrel-sim campaign` | `--first` | seeds | failed |
| --- | --- | --- | --- |
| | 990000000 | 1,000 | 0 |
| `--liars --compare` | 990200000 | 400 | 0 |
| `--features` | 990300000 | 400 | 0 |
| `--route-server` | 990400000 | 400 | 0 |
| `--overlaps --compare` | 990800000 | 100 | 0 |
| `--reloads` | 990700000 | 12 | 0 |
| `--storms` | 990100000 | 20 | 0 |
| `--storms --liars` | 990500000 | 15 | 1 (9, below) |

Four commits later, at 6ad3b2b, all held in a smaller round: history seed 9951 (50 daemons, 100 faults, 25% plain), lab seed 9952 (50 daemons, with
version 0.2.0 and BIRD), and 300 simulated seeds from 995000000.

## What was found

Earlier rounds ran from e17d932 on: 23 history campaigns and 8 lab runs with seeds from 9101 to 9802, and about 6,500 simulated seeds.

| | seed | what happened | cause | now |
| --- | --- | --- | --- | --- |
| 1 | 9104 | a route server repeated 281,858 routes | any offer of a doubted client put all clients out of date | mended, with a test |
| 2 | 9104 | a provider's catalog was named to another provider | a customer's route for one entry went to an internal neighbor under that name | mended, with a test |
| 3 | `--liars` | a neighbor's questions kept `settled` false | rows that were only asked about counted as held | mended |
| 4 | 9403 | routes went twice after a link-local address came | both a resend and a revision marked them. Version 0.2.0 has the same code | mended, with a test |
| 5 | 9802, at 82f3d9a | **a daemon crashed** | `Holds::ask_about` asked about a route that had no catalog. In the 40 ms before the question, a rival that does not end in the tail has the backup spelled out, which drops its name without a change of route | mended: such a route gets the timer. `asking_test.cpp` plays it, and fails without that |
| 6 | `liars_test.cpp` | waits for mute routers add up | each router's patience starts with its own hold | a miss; see below |
| 7 | 9901 | a dead link stayed a last resort until its hold timer | one direction was cut 4 s before the other. The neighbor's bytes ended the outage, and BFD had no new alarm to give | [mended](suspect-links.md#an-alarm-that-tcp-confirms-late), with a test |
| 8 | lab 9404 | routes outlived the deadline, in both runs | mostly a fault of the lab; [see below](#lab-seed-9404) | the lab is mended, with a test |
| 9 | 990500012 | a late router took a link for cut 0.14 s after it was mended, and took that back in the same turn | the simulator gave BFD's news after a turn's reads, which run timers. The daemon takes it before them | mended in the simulator. With that change alone the seed passes at f872041 |

## Lab seed 9404

The mesh was made again with `--routers 100 --prefixes 200000 --faults 40 --churn 10 --churn-seconds 4` and the realistic table with `--multi-origin 0.1`, and run with `--bird 0.25`.
The machine had a load average of 100 to 500, so every run also missed promise 3 and reset sessions.

In it a partition cuts off a router, which is paused 3.8 s later, and then the partition heals. Its kernel resends what it was given meanwhile, and its neighbors' hold timers start anew.
The lab went on counting from the partition. Two Kestrels with one prefix are flagged in the same way, so it now counts from that resend.

| the lab | late routes | whose |
| --- | --- | --- |
| before | 676,340 | those named were a Kestrel's, whose log shows the session ending 9 s after the resend would have come |
| after | 2,407 | those named were a BIRD's |
| after, and listing them all | not counted | five BIRDs, and one Kestrel that held them from one of those, on a session that was up |

So no Kestrel was found late or wrong.

## Fresh seeds after 7794685

| build | seeds | failed | why |
| --- | --- | --- | --- |
| 7794685 | 13,950 from 1100100000, in ten sets of options | 12 | the first five rows below |
| with a trial of a change for each | 13,950 from 1200100000 | 2 | the last two |

| seeds | what happened | cause | now |
| --- | --- | --- | --- |
| 1100700201, 1100800065 | a cut without grounds | the simulator's, as in 9 above | mended |
| 1100500000 `--overlaps --compare` | a route was repeated after a reload | a row that moved was marked for a revision that had yet to begin | mended |
| 1100100930; 1100301620 `--features` | a neighbor that did not answer a name kept an old route without limit, once a blackhole request | a route that its source replaces had no deadline | mended, with a test |
| 1100500633 `--overlaps --compare`; 1100200994 `--liars --compare` | a backup was still held after a pause of over 2 s | on waking, the router first asks, although the hold has lasted its longest | the second passes since 483a12d. The first is **open**; before that commit, releasing such a row at once mended both |
| 1100500187, 1100501204, 1100501405, 1100501441, 1100501545, all `--overlaps --compare` | a route was owed for over 2 s | one of the two rows above: each passes with both changes | they pass |
| 1200101104 | a route was repeated after a reload | a new import policy spills rows while a revision of exports is under way, and moved rows are marked without a comparison | **open**. It costs a needless UPDATE |
| 1200500256 `--overlaps --compare` | a route was owed past its deadline | the monitor's: a pause kept it from clearing the deadline of an offer whose replacement looked the same to that neighbor | **open** |

## Routers that never answer, or falsely

`tests/sim/stories/liars_test.cpp` has 12 deep meshes of 24 members, half with a cycle of providers, and five changes in each. Every promise holds, and the
tables at rest are those of plain BGP. These are the times by which a repair exceeded that of plain BGP, at 6ad3b2b. The target is 1.5 s.

| routers | worst of 60, s | over the target |
| --- | --- | --- |
| all honest | 1.10 | 0 |
| one in four lies; all do | 0.81; 0.56 | 0 |
| one in four is mute; all are | **2.05; 3.30** | 4; 6 |

The lies are made on the simulated wire, since a mode in the daemon would be code that no user wants. No real daemon was made to lie.

## Faults of the checks themselves

| seed | what was flagged | what it was |
| --- | --- | --- |
| 9102, 950200008 | a catalog "whose body nobody has seen" | two routers had cut the same one. The relay now fetches it, and the simulator takes it from the router and checks the digest |
| 9201, 9204 | an only route over a dead link | BFD had gone down while TCP still answered, so the link counts as one without BFD. The rule now says so, and has a planted test |
| 9105 | a session stayed down for 17 s | the relay kept a killed router's close behind a slow reader's bytes. Those now pass at once, and `relay_test.cpp` plays it |
| 9802 | a cold start of 40 s | the relay held both directions of one internal session until it expired, four times. Each waited for a body that lay unread behind the other's full buffer. It now reads on, and `relay_test.cpp` plays it. The record was not at hand to confirm that cause |
| 9301 | a daemon ended | the script that chose the build died of a SIGHUP |

## Fault tests that had been rewritten

Each was compared with its form in 0.2.0.

| test | finding |
| --- | --- |
| the baseline in `test_leaks`, `test_rpki`, `test_two_builds`, `NewTimingIsNoFailure`, the simulator's "withdrawn during a cut" | the change had cause, but dropped an assertion or a case that still applies. Each is back |
| `test_other_makes` | it would have passed if an only route went half a second later, or only at the hold timer. Tightened |
| `slow_suspicion` | a backup counted only after a whole deadline. Now after 5 s |
| the wait for the reply to a name | it had no end if the old route was withdrawn on a live session. Now it ends at that route's deadline |
| the reference model, `blackhole_test`, the planted tests for version 0.1, the kernel table's tests, the stories of backlogs, refresh, memory and slow repairs | as strict as the documented behavior allows |
| `WaitsOutAFloodOfWithdrawalsOnlyOnABusyHost` | it went with its term of the timer. Plain BGP on a crowded host was checked only up to 60 daemons (seed 9302) |

## What no check covers

- That a BLAME is true. Only that false ones do no harm.
- Mute routers, liars and cycles of providers on real daemons.
- Several machines: these rounds ran on one.

## IPv6 routes that lacked a sharer

`history_test`'s campaign `small/kernel` (seed 7, `--fib --multipath 2`) failed about one run in five when 14 ran at once. A router then sent some IPv6 prefixes
to one of two equal neighbors, for good. A log of every request to the kernel showed one refusal in each of three failed runs: `EINVAL`, for a group that had one member twice.

Three faults met.

1. A catalog is decided at the next commit, and a batch for the kernel may be built before that. In between, a `Choice` showed both the installed offer and its source's newer one,
   and these counted as two sharers. Offers that lead to one router are normally merged, but not those with a link-local address, so IPv4 was spared.
   Now the installed offer hides the newer one, for every reader of the table.
2. A refused group barred its next hops from all groups until the host's network changed, and even then no route was written again. They are now tried again every 1 to 8 s, like refused routes.
3. That refusal was not logged, which misled the search. It is now.

The first guess was that the sender's next hop changed unnoticed when its link-local address became usable. That was wrong. Two blind attempts had each touched one of the faults:

| tried | failed runs |
| --- | --- |
| nothing | 1 of 7; 9 of 42 |
| never putting one hop into a group twice | 2 of 7. Why was not traced |
| writing the groups again when a refusal is forgotten | 5 of 20, as nothing made it forget |
| the three changes above | 0 of 70, and no group was refused |

The model of the kernel in the unit tests took such a group. It now refuses it, and `kernel_table_test.cpp` has a test for each fault.
