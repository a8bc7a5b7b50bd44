# Checking the promises after catalogs and asking

Catalogs, asking and the new rules for suspect links replaced most of output at once. So every promise was checked again, with fresh seeds,
by someone who had written none of it. The machine had 32 cores, at a load average of 10 to 190. [promises.md](../docs/promises.md) and
[the history check's README](../tests/history/README.md) list the promises, and the check of each.

## The last round, at f872041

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
| 5 | 9802, at 82f3d9a | **a daemon crashed** | `Holds::ask_about` asked about a route that had no catalog, as the address of the fault shows. Storing an offer anew, spelled out, drops its name without a change of route, which would explain it | guarded: such a route gets the timer. It came once in 30 campaigns, and has no test |
| 6 | `liars_test.cpp` | waits for mute routers add up | each router's patience starts with its own hold | a miss; see below |
| 7 | 9901 | a dead link stayed a last resort until its hold timer | one direction was cut 4 s before the other. The neighbor's bytes ended the outage, and BFD had no new alarm to give | open |
| 8 | lab 9404 | routes outlived the deadline, in both runs | the routes that the report names were held from one BIRD; the rest were not traced. The mesh had 3.6 cores. With 1.2, it also missed promise 3 and reset 7 sessions | open |
| 9 | 990500012 | a late router took a link for cut 0.14 s after it was mended, and took that back in the same turn | probably it judged before it was told of BFD's return | open |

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
| 9105 | a session stayed down for 17 s | the relay kept a killed router's close behind a slow reader's bytes. Not mended |
| 9802 | a cold start of 40 s | the relay held both directions of one internal session until it expired, four times, probably to fetch a body. Not mended |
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
