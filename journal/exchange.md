# Holding the whole exchange

2,400 daemons x 900,000 prefixes on 32 cores, with BFD and churn. The current figures are in
[docs/benchmarks-exchange.md](../docs/benchmarks-exchange.md). Figures here are from one or two runs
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
is inside the noise, and cost 3 GiB. They stay because that memory is to spare and the time is not. `MADV_COLLAPSE` would avoid that memory, but it waits on every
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

## What is left

The carrier's cut misses its target. It moves about 11 million UPDATEs whatever the pacing, which is
1.3 s or more of all 32 cores, after 0.9 s of detection and up to 0.9 s of hold. BFD takes two cores all the
while, nearly all in the kernel. The profile is flat and made of cache misses: about a dozen for each UPDATE.

Promise 2 is still missed when a quarter of the exchange is partitioned off on small machines
([the figures](../docs/benchmarks-machines.md#what-fell-short)). Letting output outrun input did not help
there. The late routes were all at neighbors, so the withdrawals probably wait in socket buffers behind
announcements, at routers that read slowly. The same partition of 600 daemons on one overloaded machine
kept the promise. Two things are worth trying first: smaller receive buffers, and withdrawing a lost session's
routes from external neighbors too, which costs a fraction of replacing them.

With 1,000 daemons x 10,000 prefixes, repair is only about twice as fast as BIRD's. The hold is the likely
cause, and was not isolated.

Not tried: reading BFD packets only when it is time to send; overlapping the look-ups of the many groups
inside one withdrawal; and ending a hold early when the backup's path avoids the lost neighbor's AS.
