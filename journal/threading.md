# Threading and the event loop

## The problem

The exchange runs 75 daemons a core. There, a thread costs a stack, an allocator arena and context
switches, 2,400 times over, and gains nothing: every core is already busy. One router on a machine of
its own is the opposite case, and BIRD 3 gains up to a factor of 3 from eight threads on it.

Whatever the choice, a keepalive must never wait for table work, and a simulator must be able to
replay the real code exactly.

## The options

| option | for | against |
| --- | --- | --- |
| a thread for sessions, another for the table | keepalives cannot be late | a queue between them, which must be bounded; no exact replay; a wedged table thread goes on sending keepalives, which is the stuck-route failure |
| threads for fan-out | might shorten *border* | encoding is shared among neighbors, so what is left to spread is mostly the kernel's copy |
| **one thread, work in slices** | no locks, exact replay, and a wedged router goes silent | every walk over the table has to be resumable |

Only the last was built. The others were turned down by argument, not by measurement.

## What was chosen

One thread runs the core. Losing a neighbor, marking a table for a new one, re-running policy,
originating, tidying and dumping each keep a page cursor (`PageWalk`). Hash tables are 32 shards
that grow one at a time.

Extra threads are for work that blocks or cannot wait: reading a configuration, netlink, BFD and
building the RPKI table. None exists unless it is in use.

One step is not sliced: a session that comes back before its old routes are purged finishes the purge
first. Output plans were not sliced either at first; [one-router.md](one-router.md) has what that cost.

## The loop is epoll, not Asio

The starting design named Asio. Its reactor is edge-triggered and built around completions, while
Kestrel wants the opposite: level-triggered readiness, so that each ready neighbor gets exactly one
64 KiB read a round, into one buffer that all share, followed by one round of output. That is about a
hundred lines on `epoll` (`src/io/event_loop.cpp`), no more than an adapter would have been.

## Timers under a pause

The first plan was to restart the hold timer at each read, and ask `TCP_INFO` only after a suspicious
gap. That is wrong after a pause: the second read of stale bytes follows the first with no gap, and
looks fresh. Now reads do not move the timer at all. When it falls due, the kernel is asked when
bytes last arrived, and it runs from then. That is one system call in each hold time.
