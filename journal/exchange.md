# Holding the whole exchange

2,400 daemons x 900,000 prefixes on 32 cores, with BFD and churn. The current figures are in
[version-0.2/exchange.md](version-0.2/exchange.md). Figures here are from one or two runs
each, on rented machines of two processor generations, and only those in one table are comparable.

## Where it started

The first full run kept every promise. The cold start took 41 s and 39 GiB, both inside their targets.
The cuts were not: 3.7 s for the largest carrier and 5.4 s for a member with 10% of the table, against
3 s. An UPDATE cost 5 µs of CPU, several times what it costs on an idle machine, since each daemon wakes
with a cold cache.

## Holds ended too early

Withdrawing a 10% member needs under a million UPDATEs, and 27 million were sent. The hold's length came
from the lag *before* the loss, when the machine was quiet. Holds ran out while the withdrawals were still
queued, and dead backups were announced. The length is now judged when the hold would end.

| lag's factor, cap | 10% member: UPDATEs, repair | carrier: UPDATEs, repair |
| --- | --- | --- |
| 2, 600 ms | 11.8 million, 2.30 s | 12.9 million, 1.59 s |
| **8, 1,000 ms** | 5.1 million, 1.22 s | 9.9 million, 2.13 s |
| 16, 1,500 ms | 7.7 million, 1.32 s | 9.9 million, 2.99 s |

The two cuts pull apart. When routes vanish, waiting is free. When they have backups, every millisecond
of hold is added to the repair, and a router cannot tell which case it is in. The choice was 8 and
900 ms. Restarting the hold at each further loss saved UPDATEs, but no time.
[pacing.md](pacing.md) compares the other strategies.

## Hubs starved

The second run reset 561 healthy sessions by hold timer, at hubs. A hub has ten times the
work and the same 75th of a core, and one round of 40 reads outlasted the hold time. Worse, with its
receive buffers full, the kernel truthfully reported nine seconds of silence. Timers now run between
reads, and silence behind our own full buffer is excused.

The independent check found the same starvation from the other side: replacements for a lost session's
routes queued behind input and missed promise 2 by a second. For five seconds after a loss, output now
outruns input.

## The scheduler

Cold start of 1,000 daemons, two runs each on one warm machine:

| | CPU s | UPDATEs, millions | latest keepalive |
| --- | --- | --- | --- |
| **`SCHED_BATCH` with 10 ms turns, huge pages** | 175, 203 | 69, 73 | 0.4 s |
| without huge pages | 198, 201 | 71, 69 | 0.4 s |
| without `SCHED_BATCH` | 249, 263 | 84, 87 | 0.15 s |

Long turns save a quarter: a daemon finds more input when it runs, and sends fewer routes that it then
replaces.

**A wrong conclusion.** Huge pages first seemed to save a quarter as well (947 against 713 CPU s), and a
commit message says so. But the first large run on a fresh virtual machine pays for the host's page
faults, whatever it tests, and huge pages had run second. Measured properly they save 5% at most, which
is inside the noise, and cost 3 GiB. They stayed [until they cost sessions](crowded-hosts.md). `MADV_COLLAPSE` would avoid that memory, but it waits on every
processor; the run that used it had the latest keepalives so far.

## Priorities, and an inversion

Giving daemons processor shares by their sessions speeds the wave through the hubs.

| shares | carrier | 10% member | healthy resets |
| --- | --- | --- | --- |
| equal | 3.8, 4.1 s | 3.5, 3.6 s | 0 |
| in proportion to sessions | 3.5 s | 2.1, 2.3 s | 87, 161 |
| to the power 0.6, main thread only | 3.2, 4.0 s | 2.3, 2.5 s | 41 |
| **to the power 0.6, with no shared lock** | 3.2, 3.5 s | 2.3, 2.9 s | 0 |

The resets were BFD's. The first guess was that its thread had too small a share, and the third row
disproved that. The main thread woke the BFD thread while holding the event loop's lock, so it could be
preempted there and not run again for a second. Both also shared one allocator arena. This was found by
reading, not traced; the resets stopped once both locks were gone. With other load on the machine as
well they came back, and the thread now also outranks table work: see [bfd.md](bfd.md).

The shares are the lab's doing, not the daemon's, and apply to BIRD alike.

## Freeing ids broke promise 2

Partitioning a site of small machines left millions of dead routes at neighbors for 20 s. The guesses
were socket buffers and the order of output. Both were wrong. The same partition at full size on one
machine (3 members in 13) failed too, and counters from all daemons, by tenths of a second, showed the
rows handled each second falling by half while every core stayed busy.

Half of all routes had died, so every daemon began to free their prefixes' ids, a cache miss or two for
each of a billion prefixes, in the middle of the repair. Freeing gives no memory back; it only lets other
prefixes have the ids. It now waits until others come, or for 25 s. Merging rows waits too, unless many
have split. With the look-ups of [the runs in a withdrawal](table.md#finding-runs) overlapped as well:

| one machine of family 26, single runs | last dead route leaves a neighbor, s | clean, s |
| --- | --- | --- |
| before | 19.0 | 19.9 |
| holds of up to 3 s | 19.5 | 20.3 |
| and withdrawals to external neighbors during holds | 19.6 | 22.0 |
| and 4 MB of unsent output a socket | 22.2 | 24.3 |
| **late freeing and overlapped look-ups** | 13.2 | 13.7 |

The middle rows came later in one run, by when freeing and renumbering had also fragmented the rows.

That was enough for 32 cores, but not for the small machines, which still had late routes at 17.9 s.
Fifteen cores reproduce them. There the repair is as long as its work, and with equal shares of the
processors a neighbor hears its last withdrawal only when everything else is done too. More than half of
that work is announcements, many of routes that are about to die. So a router that is
[swamped](pacing.md#when-a-storm-swamps-the-router) now holds its announcements back.

On the small machines, the late routes in one partition fell from 2.5 million to 1.2 million (the mean of
three) and then to 0.2 to 0.6 million. The rest came from routers that
[left that state too early](pacing.md#when-a-storm-ends). Tidying now waits for a storm's end as well, and
unused offers are erased only when others need the room.

## The carrier's tail

The same counters showed the carrier's repair in two parts: 1.6 s with every core busy, and then 1.3 s
with almost none. The lag was remembered for 3 s, so the last few holds lasted 900 ms each on an idle
machine. [A hold now ends when the router runs on time again](pacing.md#forgetting-the-lag).

Before that was seen, the plan was to infer which AS had failed from the paths being withdrawn, and to
hold only backups that cross it. Telling every daemon the answer bounds what that could gain:

| hold; family 26, single runs | carrier: s, million UPDATEs | 10% member |
| --- | --- | --- |
| on every loss | 3.62, 11.0 | 2.33, 6.6 |
| on a loss, if the backup crosses the failed AS | 3.45, 12.3 | 2.98, 7.8 |
| on any change to a route that crosses it | 3.56, 9.4 | 2.71, 8.9 |
| the same, ended by a route that does not | 2.73, 9.4 | 2.65, 3.3 |

Perfect knowledge saves a seventh of the carrier's UPDATEs, so it was not built. Most of them are not
exploration: a colleague's backup is hidden until it is installed, so a route is first withdrawn down the
customers' tree and then announced down it again.

Old and new, alternately on one machine of family 25, three runs each: the carrier took 3.16 to 3.92 s
before and 2.39 to 2.51 s after; the 10% member 2.24 to 2.81 s and 1.97 to 2.35 s.

## Late keepalives

A cold start delayed keepalives by up to 6 s, which is all that a 9 s hold time has to spare. Timing each
step found single reads of 25 ms, in daemons that got a 240th of a core. The prefix index grows one shard
at a time, but its shards fill evenly, so all 32 grew within one read. Their limits are now staggered.

Turns of 4 ms cut the lateness further, to 1 s, but cost a fifth more UPDATEs: the cold start went from
20.3-20.8 s to 24.2-25.5 s on a warm machine. Holding new routes under load did not win that back (211 to
223 million UPDATEs against 221). Turns are 8 ms, and the lateness 1.4 to 2.9 s.

## What is left

A repair is now as long as its work: about 3 µs of CPU an UPDATE, in a flat profile of cache misses that
cost 200 to 500 ns each on these virtual machines. So a carrier whose cut moves 25 million UPDATEs, not
11, still misses its target. BFD takes 7% of the processors meanwhile.

Not tried: reading BFD packets only when it is time to send, and sharing the encoding of withdrawals among
neighbors, which is a tenth of a hub's time. [head-start.md](head-start.md) continues the story of promise 2.
