# The intake, and import jobs

**Problem.** A collector with 100 full feeds (90 million routes) took 33 to 35 s on one thread, and so did a router with 100 providers. The targets were 5 s and 20 s, and the estimated limit is 0.7 s.
Half of the profile was in the rows. Each offer loaded its row's eight cache lines, searched them through the table of owners, shifted half of them, and now and then moved the row.

They now take 22 to 24 s, so **both targets are missed**. These are all runs of `python3 -m large transit --feeds 100 --clients 1` with the real table, in turn, with four cores for the router.

| seconds (CPU seconds) | with `--collector` | as providers | peak MiB | 99% of unrelated changes, s |
| --- | --- | --- | --- | --- |
| e0211dd8 | 34.8 (33.0) | 36.4 (35.0), 37.0 (35.8) | 1,365 | 0.11 to 0.13 |
| 3f096828 | 34.2 (32.7), 34.9 (34.0) | 34.1 (33.1) | 1,366 | 0.10 to 0.11 |
| before the rule of 24 tables | 20.4 (26.6), 20.4 (27.4) | 21.0 (27.4) | 1,374 | 0.06 to 0.08 |
| now | 22.1 (29.4), 23.0 (30.6) | 21.8 (30.3), and 23.9 (31.6) beside tests | 1,376 | 0.07 to 0.08 |

On one core, 4 and 20 providers take as long and as much memory as before. With 40 they took 11.8 s against 14.7, and 603 MiB against 571. The crowded mesh was not measured, and its catalogs keep it off these paths.

## Why not a column for each feed

The plan was to take a feed's routes out of the rows, since they are never exported. That was not built, for three reasons.

- It helps only feeds, and the providers had the same profile.
- The other half of the profile is finding prefixes, storing offers, decoding and the kernel. Columns alone would so have left about 17 s. The spike that matched eight threads had no sockets and no policy.
- A feed's best route is installed, counted and shown. Commands, dumps, BMP, stale routes, revalidation, the housekeeper and upgrades would each have needed a second store.

A cell for every slot in a wide row was dropped on paper. It takes 2,400 bytes a row if 500 customers have slots between the feeds.

## The design

Input that waits in the daemon is no different from input that waits in a socket. Two places now hold some, and no reader of the table knows of either.

- **The intake** lists new offers by page, at 16 bytes each. A lap over the pages stores them, with one merge for each row. A lap takes 256 offers a page or 2 s, whichever comes first, and an idle router stores them at once.
- **Import jobs** take 24 KB of one neighbor's UPDATEs. The writers' threads decode them, run the policy, hash the offers and find the prefixes, while the routing thread stores the intake.
  A job changes nothing. It leaves withdrawals, faults and new prefixes to the routing thread, in their order. The bytes alone define the jobs, so the simulator runs them inline.

Only a first table in plain UPDATEs waits, in reads of more than 1 KB, and only once 24 neighbors have each sent 3% of the table and a prefix has 7 offers on average. A prefix's first route never waits.
Neither do the routes of a neighbor that has stale routes, ADD-PATH, catalogs, a limit on origins, or a prefix limit within reach, nor those of a route server's client. Nothing waits with less than 256 MiB to spare.
A new policy, a new catalog and a graceful restart store the whole intake first. An upgrade waits for it.

Jobs need a policy that asks nobody. So iBGP neighbors, a router with `[fib]`, and one that awaits its first RPKI records get only the intake.

## What each change gained

The machine was a virtual AMD EPYC with 32 cores and a load average of 100 to 700. Each row of the first table is one pair of runs **at the same time**, with one core for each router.
The load is `transit --feeds 100 --clients 1 --collector` with the real table, and the cells are the router's CPU seconds.

| change | before | after |
| --- | --- | --- |
| the intake | 33.4 | 27.6 |
| Count by entry and not by row, load a row's owners in one pass, leave room for the tables that are arriving, and prefetch whole offers when their index grows | 29.5 | 26.8 |
| everything, with the jobs on that one core (as providers) | 33.9 | 27.7 |

The next rows are single runs in turn, with four cores for the router.

| change | seconds | routing thread | all threads |
| --- | --- | --- | --- |
| jobs | 22.8 | 21.9 | 31.2 |
| Note the family in the job, prefetch the intake's pages, sort by radix, and mark a row once | 20.4 | 18.4 | 26.6 |

| also tried | result |
| --- | --- |
| The intake for any number of tables | With 10 providers, 2.9 s against 3.2 but 193 MiB against 175. With 20, 5.7 s for both, and 341 MiB against 318. Hence 24 tables |
| The intake only from 24 offers a prefix on | 23.4 and 24.1 s for the collector, and 25.7 for the providers. Hence tables count while they arrive |
| Huge pages for all that `malloc` maps (`glibc.malloc.hugetlb=1`) | 27.1 s against 30.2 before the jobs, and 20.8 against 21.9 with them. Not built |

**Wrong guess.** The intake was to bring the rows from 51% of the time to 10%. Its first form brought them to about 33% of the old time. Appending to one of 14,000 lists is itself a miss, each lap looks up the owner of every old offer, and rows still moved once a lap.

## What stands in the way

The collector misses its target fourfold. The routing thread is busy for 90% of the time, and its profile is flat, so more threads for the same jobs would gain at most a tenth.

| share of the routing thread | |
| --- | --- |
| storing the intake in rows | 19% |
| the kernel, clearing 1.4 GB of fresh pages | 14% |
| storing offers, and growing their index | 11% |
| adding to the intake | 10% |
| jobs that it takes itself | 8% |
| decisions | 7% |
| the allocator | 7% |
| sockets, framing, output and the rest | 24% |

Two further steps would each take about a fifth off. Jobs could merge a page's rows, if rows had an allocator that threads can share. And each source could have its own store of offers, which its job fills, and whose fresh pages that thread then clears.
Five seconds would need both of those, and the columns too.

## Three loads of output

These were single runs, with three cores for the router and two for its neighbors. The sizes of the last two are those that rustbgpd publishes, but the table and the policy are ours, and its first figure is from 32 cores.

| load | aim, s | e0211dd8, s | now, s (CPU) |
| --- | --- | --- | --- |
| `reflector --clients 1000 --stagger 30`, after the last call | 1 | 50 to 62 in an earlier study | 0.30 |
| `reflector --feeds 1 --clients 1000 --share 0.111` | 0.16 | 1.63 | 0.73 (1.28) |
| `server --feeds 700 --rules filter --share 1.48 --steps export` | 0.4 | 11.2 | 2.5 (3.1) |

The reflector sends 2.0 GB in 15.9 million UPDATEs, and its neighbors alone need 0.6 s of CPU time to read them.
The reload took 11.3 and 12.2 s while each client's rules ran on each offer, which was 72% of its profile. Judging clients by the shared rules brought it to 2.5 s, and its profile is now flat.

## The test of the intake

No lost, wrong or revived route was found. Four late neighbors sent random announcements, withdrawals and malformed UPDATEs of both families to a real daemon that held 25 tables.
Their routes were then compared with a model, in `show received` and at a customer. Each run added one of these: BMP with `watch --offers` and the MRT log, `[fib]`, new RPKI records, lost sessions and a graceful restart, or `upgrade` in mid-load, from e0211dd8 and from itself.
All passed, also under AddressSanitizer. The MRT log's contents were not compared. Under four memory limits, two of which fell in mid-load, only the flooding feeds lost their sessions.

The simulator's tables are too small for the intake, so its campaigns say nothing about it. [A patch](experiments/intake-for-any-table.patch) removes the thresholds.

| simulator | result |
| --- | --- |
| with that patch | 300 seeds passed, with 1,616 jobs and 8,013 entries |
| if UPDATEs after an End-of-RIB may wait too | Five seeds failed, since a router said "done" in a wave while offers waited. The monitor counts those as read. Sessions with markers never wait, so these came from neighbors outside the wave |
| the same, with the monitor excusing pages that wait | 800 seeds passed, including those five. Seed 7 of `--storms` failed, because a router whose turns were up to 200 ms late did not rest for 3 s. The likely cause is that each turn brought it more to store |

A turn stores at most 100 ms' worth of a lap for the time that has passed. So where turns take longer, a lap may take 20 turns, and so more than 2 s.

In a mesh of 100 daemons, the empty list of jobs took 0.3% of the profile. With 12 providers and 1,000 customers, the checks did not show in it.
