# Keeping the lab out of the way

The whole exchange holds 2.16 billion installed routes, and the lab checks all of them after every
event. Its first full-size run, on a busy 32-core machine, spent 34 s launching daemons and 55 s on
one check, around a mesh that converges in well under a minute when left alone.

## Checking tables

| design | cost in the lab |
| --- | --- |
| look each prefix up in a hash table, then compare its route with the oracle's | about 90 ns a route, four fifths of it in the look-up |
| **sum hash(prefix) x hash(neighbor, path) over the table**, and compare with the same sum made from the oracle | about 7 ns a route |

Both are `perf` samples of five checks of 100 daemons x 900,000 prefixes. A daemon lists its routes
in its own order, so the look-ups miss the cache. The digest touches no table, and the oracle's side
of it is one multiplication for each set of origins. It cannot say what is wrong, so the first design
stays, as `TableCheck`, for the tables whose digest differs. The unit tests require the two to agree.

## Launching

Started one after another, the first daemons were exchanging full tables while the lab still waited
for each new child to get a processor, so the cold start measured the lab. Stopping each daemon as
it is launched was not enough on a busy machine (10 s for 2,400). With 64 launching threads, and one
SIGCONT to all at the end, it took under 2 s in one run and still 12 s in another, when other work
had the machine's load above 400. The clock starts before the first launch.

## Knowing when it is over

"Every daemon says that it is settled" misses messages in socket buffers, or waiting for a
retransmission after a short cut. Waiting for a long silence would waste most of a run. So the lab
reads the tables as soon as sessions and route counts look right, and accepts a router only if its
table matched and its count of changes has not moved since. Times come from the daemons' own
clocks, so polling can be slow: it was halved after 100 idle daemons used 1.8 s of CPU in 8 s.

BIRD has no such clock. A BGP session from each BIRD to the lab would have added an export to its
work, and its import counters also move when no best route does. A kernel protocol that exports
nothing counts exactly the changes of best route, and is polled.

## A cut whose sessions live on

A suspect link gives right tables eight seconds before its session ends. A check that passed then
would turn every old scenario's restore into one before the hold timer, and would never see what the
expiry does to routes. So `check` reads the tables early and still waits for the expiry, and
`check-routes` is the quick kind.

## Harm, and late routes

Whether a missing route is harm shows only afterwards: a cut member's prefixes also go, return by a
dead path, and go again. A time and a sum for each prefix would take over 7 MiB a daemon. Telling each
daemon beforehand what stays reachable would need the oracle before the fault. So the daemon appends a
page, a mask and a time whenever prefixes lose or gain their last route, and adds up when the lab asks,
after the check. It also keeps the last time that a route left, for each neighbor and start of a path,
which closes the search's blind spot. Both were 1.1% of all `perf` samples in the second after a
carrier's cut, with 40 daemons and the realistic table.

## The oracle at full size

Two origins for 2% of 900,000 prefixes make thousands of classes. With 2,400 routers a check then
took 11.6 s of processor time to solve them, starting at the moment of the cut, and 40 s to hash each
router's path for each. Queuing only offers that beat the best so far made the first 7.4 s, and hashing
a path from its next hop's made the second 0.8 s. Both now wait until the routers are quiet.

On several hosts that was not enough. Every host solved every router, and began when its own routers
looked quiet: 29% of a small machine in the five seconds after a cut, and more than a whole window with
2,400 routers. Routes from customers only climb, so they reach few routers. All others descend, and
matter to a host only if they can reach one of its routers. So they are now passed only to those routers,
their providers and colleagues, and theirs in turn. A list for each length replaced the heap.

| processor seconds, solving + digests | every router, with a heap | one host's, by levels |
| --- | --- | --- |
| 2,400 routers on one host | 5.1 + 0.6 | 2.6 + 0.7 |
| 2,400 on 12 hosts | 5.5 + 0.6 | 0.7 + 0.1 |
| 10,000 on 36 hosts | 34.2 + 3.3, and 690 MiB over the parser's peak | 2.3 + 0.3, and within that peak |

Both gave the same next hops for every class in these three. Keeping solutions for when conditions repeat was
not built: churn changes the classes between checks, and what is left runs after the repair.

A wrong table was the other cost. Comparing route by route took over a second a table on those machines, so one late
check of the dense shape overran its window by 94 s and delayed every later event. Hence the limit on that
comparison. Loops and leaks show in the path alone, so those are still searched in every table.

## The real table

A path in `originate_file` would have been the least code, but 0.1.0 is the baseline and could not read
it. The lab feeds each member from a speaker instead. That costs one more neighbor, which is sent
nothing, on one router of each member; feeding all of them would have cost four times that.

## Several hosts

Without a control service, no host can know that the others have converged, so checks take fixed
windows. Each host checks its own routers, and the records stay small. Hosts with one address cannot
tell sessions apart by address, and a dialling port is unknown in advance, so each end of a session
listens on its own port, and the firewall cuts by that.

## The runs on small machines

[The benchmarks](version-0.2/machines.md) come from these.

| commit | run, and seed | outcome |
| --- | --- | --- |
| f792237 | tiered 62, 71, 72, 73; 62 with `--plain`; chain 65; dense 66; BIRD with 10,000 prefixes 67; 2,400 daemons 64; 10,000 daemons 60 | as published |
| f792237 | tiered 61 and 63 | void: the labs of the run before had not yet ended on three machines, so those started nothing |
| 69e791e | 2,400 daemons 48; faults of machines 50 | as published, with a † |
| 62a5135 | BIRD with 50,000 prefixes 44 | as published, with a †. BIRD loses a SIGHUP that comes while it reloads, so the lab now uses its socket |
| 62a5135 | faults of machines 47 | three of the faults came 2 to 7 s late, after the repair's peak, and the empty machine started no lab |
| 62a5135 | dense 46 | overlapped the run before. Cold start not over at 112 s, one false suspicion |
| 579ce0a | dense 43 | cold start 112 s, cut 10.8 s, return not over at 41 s; 135 false suspicions, many while the lab compared wrong tables |
| 320c476 | chain 42, with the old oracle | cold start 50 s, cuts 6.4 and 21.3 s; passed |

The lab is still a limit in one case. If a window closes on a saturated machine, the threads that solve and read
get no more of it than one daemon does, and listing tables competes with the repair. With 10,000 daemons a check then overran by
minutes, and each host played the next cut at another time. Only a window that outlasts the convergence avoids that.
