# An independent check of 0.4

Two models that wrote none of the daemon checked it against [the promises](../docs/promises.md), one after the other. The latest results come first.

## After the last fixes

The check ran at 13488c7e, and again with other seeds at 9b625a38, when more fixes had landed. Two changes for starved routers, 3f838f82 and 7e39be7b, came after both.

### The simulator: 5 of 50,260 fresh seeds failed

Both runs had the options and counts of the first check's table, below. The seeds began at 7701000000 and at 7801000000, and a million higher for each further kind.

| what the monitor reported | at 13488c7e | at 9b625a38 | example | what is known |
| --- | --- | --- | --- | --- |
| promise 4: a route that is not installed is announced | 1 | 1 | `--features` 7818002180 and 7718001337 | Both came as a drain began. The neighbor was sent one blackhole request while another was installed. Open |
| promise 2: a lost route stays at a neighbor | 2 | 0 | `--overlaps --features` 7709000645 | The kernel stalled for 15.4 s. This seed still fails at 9b625a38, while `--meds` 7717002510 passes there |
| a withdrawal in spite of a backup, with time to spare | 5 | 2 | `--upgrades --overlaps` 7815001022 | The first five pass at 9b625a38. The last two have upgrades, and were not traced |
| a route kept waiting for 2 to 3 s | 7 | 2 | `--meds` 7817004207 | not traced, but like [a bug that is now fixed](bugs/new-twins-wait-for-another-name.md) |
| a route kept waiting for 60 s | 1 | 0 | `--reloads --upgrades` 7703000000 | It was reported only at the instant of the next reload, so the monitor may be wrong. Not proven |
| an OPEN without the MED capability | 8 | 0 | `--features` 7718005649 | [The monitor now allows that guess](bugs/new-monitor-forbids-a-guess.md) |
| rows left after all is withdrawn | 3 | 0 | `--upgrades --features` 7714001767 | All three pass at 9b625a38 |

`test_open_simulator_seeds.py` replays the first run's three broken promises.

### The history check

Each campaign had `--hold 9 --upgrades --faults 200 --faults-per-round 100 --round 30`, and was generated with its own seed and `--set-size 6.5 --heavy-tail --ipv6 0.2`.
The five promises held in all twelve, and no healthy session was reset. Four campaigns broke another rule.

| routers, prefixes, share with two origins | further options | at 13488c7e | at 9b625a38 |
| --- | --- | --- | --- |
| 100, 20,000, 0.3 | `--drop-packets --graceful --reloads --route-servers 2` | 45201 held | 45301 held |
| 40, 2,000, 0.2 | `--fib --multipath 4 --bfd --commands --blackholing --graceful --route-servers 1 --local-as 30` | 45202: BFD | 45302: BFD |
| 60, 10,000, 0.2 | `--drop-packets --bird 20 --frr 15 --plain 20 --reloads --route-servers 2 --reflectors` | 45203 held | 45303 held |
| 36 in 9 members, 8,000, 0.3 | `--memory-limit 48 --graceful --reflectors --commands --blackholing --local-as 30 --drop-packets` | 45204 held | 45304 held |
| 24, 5,000, 0.2 | `--drop-packets --fib --multipath 2 --bird 20 --reloads --route-servers 1` | 45205 held | 45305: suspicions |
| 80 dense, 10,000, 0.1 | `--plain 40 --reflectors --route-servers 1 --memory-limit 64` | 45206: withdrawals, suspicions | 45306 held |

- **BFD was late,** once at 13488c7e (1.9 s) and 23 times at 9b625a38 (2.4 to 8.1 s). In the cases that were traced, the router was upgraded during the cut. Each upgrade starts the wait afresh, and a035eddb added 3 s to it.
- **A route server withdrew routes that had a backup,** 13 times. In the traced case the backup followed in the same write. The cause is not known. Four repeats of that round did not show it again, so it has no test.
- **The suspicions are the checker's fault,** in the two cases that were traced. Both links had been cut for 7 s. In one the relay's buffer filled, and in the other the neighbor was paused 0.2 s after the healing. The rule was not changed.

## Reflectors, FRR, memory limits and 1,000 daemons

The first check had none of these. The history check gained `--reflectors`, `--frr` and `--memory-limit`, since a script of its own would have had to repeat every rule.
The neighbor that fills the memory sends only routes that policy rejects. They take memory and change no table, so no rule needs an excuse for them.

Fourteen campaigns with 20 to 40 routers (seeds 45001 to 45008 and 45011 to 45016) reported these things.

| report | whose fault | outcome |
| --- | --- | --- |
| Healthy neighbors got Cease 6/8 just after the flood's session had ended: 7 in one campaign's 134 floods | the daemon's | [Mended](bugs/new-dead-routes-fill-the-budget.md). None was reported in 543 floods since |
| BFD took 2.3 s, with two upgrades in the cut | the daemon's | open, as above |
| An OPEN offered no catalogs | the checker's | It did not know of the guess after six hang-ups, and now does |
| A reflector sent preference 0 | the checker's | It had been sent that preference |
| Withdrawn prefixes stayed, since a reload was refused near the limit | the recorder's | The refusal is documented. The recorder now reloads after each flood |
| Unchanged routes were sent again to FRR | the recorder's | FRR had asked for a refresh. With soft reconfiguration it does not |
| FRR ended sessions with 3/10 under `--fib` | the recorder's | Without zebra, bgpd refuses link-local next hops. The two options now exclude each other |

**The question for a larger machine** was whether the promises hold in the record of 1,000 daemons, and in 50,000 fresh seeds after the last fixes.
Four shared cores cannot run the first in real time, and would take 45 minutes for the second. One machine with 32 cores did both.

At 71e4c110, every rule that was checked held in two campaigns with 1,000 routers and two route servers. Each had 200 faults, `--upgrades` and a deadline of 14 s.

| seed | prefixes | further options | routes judged | slowest withdrawal | slowest convergence |
| --- | --- | --- | --- | --- | --- |
| 45101 | 10,000 | `--drop-packets --reloads` | 216 million | 10.5 s | 7.9 s |
| 45102 | 5,000 | `--reflectors --frr 4 --bird 6` | 76 million | 12.5 s | 9.6 s |

## Three late changes, with real daemons

| change | tried at eac4b25f | found |
| --- | --- | --- |
| a slow reader's lost routes go first | 11 ways to lose a route, with upgrades, reloads, refreshes and filters, each towards an eBGP neighbor, an iBGP neighbor and a route server's client | 31 cases took under 5 s. If the source withdraws a route and at once announces another, the first two readers keep the old one for over 20 s. It is open, with `test_returned_route_at_a_slow_reader` |
| fewer capabilities after hang-ups | six and seven hang-ups, and then this version or 0.3, on eBGP and iBGP | Those ten sessions were as usual. But a reflector with `[mrt]` [lost the MED capability](bugs/new-guess-drops-the-med-capability.md), which is mended |
| a drain waits for iBGP neighbors | a neighbor that runs 0.3, dies, is upgraded, has churn or drains too | Each drain took 4 to 7 s. It took 33 s, which is the documented bound, if the neighbor had one slow reader or was upgraded without a break |

## Not checked

The 1,000 daemons had small tables and no kernel tables, and ran before the last fixes. Reflectors and FRR did not run with kernel tables, and no campaign has MEDs.
Memory was limited by `RLIMIT_DATA` and never by a control group.

## The first check

A model that wrote none of the daemon checked commit 09b65b74 against [the promises](../docs/promises.md), on 8 shared cores.

### The simulator: 49 of 50,260 fresh seeds failed

| options of `kestrel-sim campaign` | seeds | failed |
| --- | --- | --- |
| none; `--features`; `--meds`; `--route-server` | 12,000; 14,000; 7,000; 2,000 | 5; 15; 1; 3 |
| `--overlaps`, alone and with `--features`, `--compare` or `--liars` | 2,000; 2,000; 1,500; 300 | 0; 4; 2; 1 |
| `--compare`, with `--liars` or `--features` | 1,000; 500 | 1; 0 |
| `--upgrades`, with `--features`, `--overlaps` or `--route-server` | 6,000; 1,200; 600 | 9; 6; 2 |
| `--storms`; `--reloads`, each in three combinations | 120; 40 | 0; 0 |

None of these was mended or had a test when this was written. Each seed replays at 09b65b74 with `--first SEED --narrate`.

| what the monitor reported | seeds | example | what is known |
| --- | --- | --- | --- |
| a withdrawal in spite of a backup, with time to spare | 26 | `--features` 4402007149 | The kernel was busy or stalled, and a row had one deadline for all who held it. [Mended since](bugs/new-one-deadline-for-all-holders.md) |
| rows or prefixes left after all is withdrawn | 9 | `--features` 4402003421 | [Mended since](bugs/new-housekeeper-never-returns.md) |
| a route kept waiting for 2 to 3 s | 5 | 4401000920 | [Traced and fixed since](bugs/new-twins-wait-for-another-name.md) |
| an upgrade fails | 4 | `--upgrades --overlaps` 4411000155 | The daemon's fault: the new program guesses again which catalog an edition belongs to. A draft that hands this over passed all four |
| promise 2: a replaced route stays at a neighbor | 1 | `--overlaps --compare` 4405000902 | The source's link was flapping, and the neighbor's was cut. [Mended since](bugs/new-replacement-behind-a-cut.md) |
| promise 3: a beaten route stays installed | 1 | 4401010153 | It came 0.2 s after a session returned, and after a pause, so the monitor may have added up two stays. [A trace has since shown that it did](bugs/new-monitor-adds-up-two-stays.md) |
| a cut link's routes are kept | 1 | `--features` 4402013169 | The router was paused as the cut began. [The simulator was at fault](bugs/new-simulator-drops-a-bfd-failure.md) |
| a session ends as it begins, by a collision | 1 | `--upgrades --features` 4409002843 | One end was upgraded during the handshake. [Mended since](bugs/new-upgrade-leaves-a-call-behind.md) |
| `history` ends with another route | 1 | 4401004789 | [Mended since](bugs/new-history-takes-anothers-tail.md) |

### The history check: every rule that was checked held in six campaigns

Each had `--hold 9 --upgrades`, and was generated with `--set-size 6.5 --heavy-tail --ipv6 0.2`.

| seed | routers, prefixes, share with two origins | faults | further options |
| --- | --- | --- | --- |
| 44101 | 100, 20,000, 0.3 | 300 | `--drop-packets --graceful --reloads --route-servers 2` |
| 44102 | 40, 2,000, 0.2 | 200 | `--fib --multipath 4 --bfd --commands --blackholing --graceful --route-servers 1 --local-as 30` |
| 44103 | 60, 10,000, 0.2 | 200 | `--drop-packets --bird 25 --plain 20 --reloads --route-servers 2` |
| 44104 | 100 in chains, 20,000, 0.5 | 300 | `--commands --local-as 30` |
| 44105 | 24, 5,000, 0.2 | 160 | `--drop-packets --fib --multipath 2 --bird 20 --reloads --route-servers 1` |
| 44106 | 80 dense, 10,000, 0.1 | 300 | `--drop-packets --plain 40 --graceful --commands --blackholing --route-servers 1` |

### Twins and filters with real daemons

Twelve small random meshes had overlapping origins, and import and export filters that reject up to 26% of the prefixes. Each ran under the same cuts, kills, reloads
and upgrades twice, with catalogs and in standard BGP. At all 120 checkpoints, every table and every session's routes matched a model written from the manual.
The direct comparison of the two runs gave no verdict for these twelve, because the script also compared a temporary folder's name.
With that mended, seven fresh meshes gave the same routes both ways, in every attribute. They ran at 95802933 with the draft for upgrades, under a memory limit of 256 MiB.
