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

## Several hosts

Without a control service, no host can know that the others have converged, so checks take fixed
windows. Each host checks its own routers, and the records stay small. Hosts with one address cannot
tell sessions apart by address, and a dialling port is unknown in advance, so each end of a session
listens on its own port, and the firewall cuts by that.
