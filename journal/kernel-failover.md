# Kernel failover

**The problem.** Linux takes about 7 microseconds a route here, so rewriting 900,000 routes loses
traffic for seconds after a cut that BFD found in 0.9.

## Options

Times are from `bench/forwarding` (method and the chosen design's figures in
[docs/forwarding.md](../docs/forwarding.md)), on a busy machine, with `nexthop_compat_mode` on.

**1. Plain batched rewriting.** Each route names its gateway, and is replaced when the choice changes.
It is [experiments/plain-rewriting.patch](experiments/plain-rewriting.patch), against the commit that
added the lab's forwarding mode. One run each, in milliseconds:

| routes | silence: with a backup / without | carrier: with / without |
| --- | --- | --- |
| 90,000 | 673 / 124 | 588 / 104 |
| 900,000 | 6,052 / 1,160 | 6,003 / 1,288 |

It is simpler, writes each route once when a second provider arrives, and is about twice as fast as
BIRD. But it grows with the table. Routes without a backup heal sooner because removals go first.

**2. Groups, replaced on failure.** One group for each pair of primary and backup, and one request for
each group. **3. Groups that share a member, which is deleted on failure.** Both were timed with `ip`,
on 900,000 routes in three groups with the same primary (two runs; starting `ip` takes 2 ms):

| milliseconds until the requests return | compat mode on | off |
| --- | --- | --- |
| replace three groups | 957, 1,091 | 101, 24 |
| delete the member | 4, 4 | 6, 7 |

In compat mode each replace walks the table to announce its routes, and the next group waits. That
mode is the default, and other software may need it. Deleting a member announces nothing, and it is
what the kernel does by itself on a lost carrier, so both faults take one path. **Option 3 it is.**

## What followed from it

- **Two objects for each next hop.** Were routes without a backup in a group of one, deleting the member
  would flush them, a walk of the table, in the middle of moving the other groups. So they use a second
  object, deleted afterwards. It is created first, since the kernel drops a link's objects newest first.
  With two next hops on a link, one's flush can still come before the other's groups.
- **The kernel is not a recipient with a dirty bit.** That was the plan, but then every announcement
  after a failover waits for a rewrite that changes nothing about forwarding. `KernelTable` keeps the
  path of each prefix instead (about 5 bytes, only with `[fib]`), and rows carry two bits of standing
  beside their pacing hold.
- **No acknowledgements are asked for.** The kernel handles a batch inside `send` and answers only
  refusals. The first install is within 3% of a bare writer.
- **A mirror of links and other routes** answers every question on the main thread. `getifaddrs`, used
  at first for each new connection, takes the lock that a large flush holds.

## What went wrong

- A prefix counted as repaired as soon as its path *named* a live backup. A test that freezes the
  writer's thread showed a route announced whose backup was still in flight. Now the kernel must have
  confirmed both the route and the member's removal, which gets a batch of its own.
- Random histories against a model kernel found a next hop that leaked when it was dropped while
  waiting to be rewritten.
- The probe first counted only gaps, and reported 0 ms when it was itself off the processor during the
  switch. It now counts to the first packet that reaches the backup.
- `ip route flush` fails on routes with nexthop objects in compat mode, so a test that relied on it
  removed nothing.

## The lab's shared kernel

In the 100-router forwarding lab, a cut of the largest carrier stops other members' flows for 2 to 3.3 s. The same cut without
kernels is clean in 0.55 s. To see what fills the rest, `Writer::apply` was made to log each batch with its times and its chores. One cut
on 8 quiet cores, with an outage of 2.56 s, summed over all routers:

| half second | route writes | of those: removals | corrections and additions | new backups | routers inside the kernel's call, on average |
| --- | --- | --- | --- | --- | --- |
| 1, from the detection | 31,338 | 7,838 | 12,720 | 10,780 | 16 |
| 2 | 107,419 | 21,225 | 49,839 | 36,355 | 100 |
| 3 | 97,681 | 55,250 | 22,169 | 20,262 | 90 |
| 4 | 101,021 | 64,216 | 23,280 | 13,525 | 90 |
| 5 | 101,869 | 47,744 | 39,704 | 14,421 | 66 |
| 6 | 108,790 | 34,561 | 57,359 | 16,870 | 58 |
| 7 | 93,918 | 16,615 | 45,608 | 31,695 | 32 |

- From the first write to the last, 3.213 s, some router was in the call for 3.212 s. The kernel never waited for a daemon.
- The rate stays at 200,000 a second whether 100 routers write or 32. One bare writer alone reaches 130,000 with a full table.
- The busiest router wrote 12,203 routes, which is 0.09 s at that writer's rate.
- With a tenth of the prefixes, the outage is 0.6 to 0.7 s.

A wrong guess: that deleting nexthop objects was the cost. They took under 1% of the time in the kernel.

Putting off new backups would spare 22% of the writes, which is not enough for 2 s. It was not built: a real router would be without a
backup for longer, only to suit the lab.
