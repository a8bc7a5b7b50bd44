# Leaks from a wave

## The problem

Among [10,000 daemons](where-the-time-goes.md#10000-daemons-with-longer-windows), 1c40577d took 54 s for a partition and about 100 s for its heal. The prototype of ordered repair had taken 19 and 25.
In the heal, the cores were busy for 45 s while few routes changed. There were three causes.

[A trial build](experiments/counting-a-waves-leaks.patch) counts turns and records by kind, and has a switch for each rule that the prototype lacked. The switches can change while the mesh runs.
All runs used one set of 50 two-core machines in two sites, with 40 ms and 0.1% loss between them. The mesh has seed 9210, and every round repeats the same partition.
They and ten more took 74 core-hours. **Each row is one run.** The machines differ in speed by up to a factor of two, and one often lost a quarter to a half of its time to the hypervisor. Counts are means for a daemon.

## The heal was half a cold start

A daemon looks for unused catalogs once a minute, and drops those that it finds twice. The slow heal came 115 s after its partition, and the heal of e0211dd8 after only 75 s, which by the clock was before the second look. **So those two runs cannot be compared.**

| 1c40577d | heal, s | CPU-s | catalogs fetched | turns |
| --- | --- | --- | --- | --- |
| after 115 s, when each daemon has dropped 2,100 catalogs | 87 | 3,890 | 2,200 | 900 |
| after 80 s, with a switch that keeps them | 36 | 1,580 | 1 | 460 |
| the same after 65 s, later on | 44 | | 0.5 | 490 |

In the slow heal's first 45 s, a daemon took 400 turns. It read 4,200 names and fetched 1,700 catalogs, but got only a sixth of its announcements. After 25 s, 61% of the daemons were waiting for providers and peers, and 32% for colleagues. Only 4% were free.
The profile is flat. On two machines the daemons' own code and libraries had 39 and 51% of the samples, the kernel 24% on their behalf, and the tunnels 11 and 13%. The largest function of ours was `name_stopped_routes`, with 3%.

## The limit of 45 s breaks the wave

That heal and the cold start both outlast the limit, and nearly every daemon then gives up. What it reads from then on is no part of a wave, and 64 such rows start a new one.
In the rest of the cold start a daemon began 12 more waves, and two thirds of its decisions were outside any. The way up alone had taken 30 s.

## Rows leak, and start further waves

A row leaves the wave if it is held or stays, or if it comes in a small table or a small change. It then passes every later router, where it costs a turn and often a hold. Enough such rows close the gates again.
The prototype had no such exception: every row waited. These rounds kept their catalogs, and pairs are the partition and the heal.

| rules | seconds | CPU-s | turns | waves | decisions outside a wave |
| --- | --- | --- | --- | --- | --- |
| 1c40577d, as a mesh's first round | 35, 36 | 1,690, 1,580 | 500, 460 | 7.9, 1.8 | 23%, 6% |
| again, as a second round | 46, 44 | | 630, 490 | 5.3, 2.2 | 18%, 6% |
| every decision joins a wave that is waiting, as a first round | 27, 31 | | 370, 300 | 2.4, 1.4 | 0.3%, 0.1% |
| and small tables and held rows wait too | 22, 24 | 1,010, 920 | 320, 250 | 2.7, 1.5 | 0.4%, 0% |
| and no stays, and no withdrawal passes to end a loop | **16, 21** | 650, 710 | 180, 140 | 1.3, 1.2 | 0.3%, 0% |

The last three rows also had three times the patience, a limit of 100 s, and no names past the gates. The last row is the prototype's rules, and has its times.
It was not taken, because stays [keep routers from flapping in step](bugs/1200-waves-flap-in-step.md), and those withdrawals end loops. The two were not measured apart. Its partition also kept one dead route for 14.4 s.

## The change

On a host that is both packed and overloaded, a wave *sweeps*: it takes every change and every table along. That is the fourth row, without its other switches. Stays, deadlines and the withdrawals that end loops are as before.
**An unrelated change then waits for the wave,** which the order was designed to avoid. That is less than 10 s at each router for a lost route, and up to 45 s for a new one. Its delay was not measured on real daemons. [A review](#what-a-review-found) added two exceptions.

Both ran with the heal after 115 s, so with catalogs dropped. Cells are seconds, and then CPU-s.

| 10,000 daemons | cold start | partition | heal | promise 2 |
| --- | --- | --- | --- | --- |
| 1c40577d, before | 128; 5,300 | 35; 1,690 | | broken |
| sweeping | 112; 4,170 | 27; 1,370 | 72; 2,930 | kept |
| 1c40577d, after | 130; 5,160 | 36; 1,840 | 87; 3,890 | broken |

The runs of 1c40577d are the trial build with no switch that alters the order. The first lacks the records of two machines. Every cold start and both heals broke promise 3.
With sweeping, one daemon lost three sessions in the cold start. The slowest machine's keepalives were 38 s late, [as in earlier resets](ten-thousand.md#why-sessions-were-reset). The first run of 1c40577d had resets too, and the second had none.

| 2,000 daemons on ten machines, in turn | cold start | partition | heal, with catalogs |
| --- | --- | --- | --- |
| sweeping | 69; 600 | 13; 137 | 11; 101 |
| 1c40577d | 80; 650 | 18; 184 | 22; 191 |
| sweeping | 63; 520 | 20; 171 | 15; 119 |
| 1c40577d | 81; 640 | 23; 211 | 14; 135 |

## The cold start

These are the 2,000 daemons with the trial build. Equal builds took 70 to 97 s, and one slow machine makes the tail, so trust the counts.

| rules | seconds | messages, millions | turns | waves |
| --- | --- | --- | --- | --- |
| 1c40577d | 97 | 19.5 | 840 | 9.8 |
| no names past the gates | 83 | 18.0 | 810 | 9.0 |
| and a limit of 100 s, with three times the patience | 85 | 15.0 | 810 | 1.6 |
| and sweeping | 82 | 14.5 | 660 | 2.5 |
| the prototype's rules | 68 | 14.1 | 660 | 1.8 |
| those, with names past the gates | 64 | 14.0 | 670 | 1.4 |

**A wrong guess: that names which pass the gates make the trickle.** They are most of what a daemon reads behind its gates, but stopping them gains nothing. The catalogs must be fetched either way.

The 10,000 started once with sweeping and a limit of 150 s, which took 100 s. Nobody reached that limit, but a daemon still gave up 1.7 waits for single neighbors, most from 20 s on, and began ten waves.
So the patience for one neighbor is too short there as well. Three times as much was tried once, but two machines started late and spoiled that cold start. One of them checked only part of its tables in that mesh's rounds, which are the second and third rows of the rules above.

## What a review found

Somebody who had not written the rule ran it in the simulator (`--sweeps`) and on real daemons.

| finding | how it showed | what was done |
| --- | --- | --- |
| **The withdrawal of a router's own route waited for the whole wave,** since no deadline ends that wait | 5 of 300 seeds with liars broke promise 4 | Those who hold an own route hear of its change at once |
| **So did that of a route which still works but has become forbidden,** as when a reload makes a peer's route the best | A story, written after reading why the first had no deadline | Such a withdrawal passes the gates |
| A held row counts as part of the wave again once a gate has stopped it, so "done" can precede the end of its hold | 48 of 300 seeds | The monitor exempts a held row in a sweeping wave, as it does in any other. "Done" must not wait for a hold |
| A router owed an answer 60 s after the last fault | Seed 130 of `--liars --sweeps` | Nothing. A liar asks for 30 s after its last route, and that wave lasted until 39 s, so this is probably the test's doing |

The other 1,954 seeds passed, with storms, reloads, upgrades, liars, features, aggregates and route servers. They run without a packed host's catalogs and BFD.
**The longer patience had the same weakness without sweeping,** though only for a wave's own rows. With it alone, 3 of 300 seeds with liars left a forbidden route for over the hold time plus 5 s. So both exceptions hold under every overload, and none of those seeds does that now.
One of them then leaves a question unanswered for longer than the monitor allows. An answer follows the stopped news of its path, so the long wave is the likely cause. That was not traced.

Four meshes of 130 daemons each ran on one core, and all passed the lab's checks. Every mesh had churn, which is a reload of the origin.

| mesh | besides a partition and its heal |
| --- | --- |
| 300,000 prefixes | 25 random faults |
| 30% of them e0211dd8 | the same. One stretch of faults with a long pause took 25 s to clean |
| 30,000 prefixes, and 10% BIRD | 25 random faults |
| 300,000 prefixes | 25 upgrades in both waves and during a partition of 150 s, and three paused routers |

## Keeping catalogs

A packed host now keeps its unused catalogs, unless memory is short or all catalogs together have a quarter more entries than were ever in use. So a partition of any length costs no fetch, and catalogs that others have replaced still go.

| rule | why not |
| --- | --- |
| a longer timer | A longer partition beats it, and endless new prefixes would fill the neighbors' limits for names |
| keeping them on every host | A withdrawn leak's memory would never return to a border router |

The price is that a packed host, and any neighbor of its daemons, keeps a leak's catalogs until others replace them. An upgrade forgets how many were in use, so the upgraded daemon drops them as before.

The heal of the 10,000 took 87 s with neither change. Keeping catalogs alone gave 36 s and sweeping alone 72 s, both in the trial build above. [Together they give about 23 s](where-the-time-goes.md#10000-daemons-at-the-end), on other machines.

## What is left

- A limit that follows the wave's progress would keep long waves whole. A fixed one over 60 s would let two stuck neighbors break promise 3, so it was not taken.
- Stays and the withdrawals that end loops cost a third of a partition's processor time.
- Sweeping is one more switch on the host's load. Hosts with 30 to 85 daemons on a core would probably gain from it too: 7,000 daemons repair no faster than 10,000 on the same kind of machines.
