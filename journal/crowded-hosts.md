# Sessions on a crowded host

The test is a cold start of 400 daemons with 900,000 prefixes on one core, where a daemon gets 1 to 2.5 ms
of processor time a second: `kestrel-lab generate --routers 400 --prefixes 900000`, run under `taskset`.
No healthy session may fall. All figures are from a virtual machine whose other cores were busy, one run
each unless a row lists more, so the times are rough.

| build, each including the last | sessions reset | latest keepalive, s |
| --- | --- | --- |
| 0.1.0 | 48 | 10.2 |
| small pages; silence behind 1 KiB of our own backlog is excused, also once it is read | 2 | 8.2 |
| (time slices of 3 ms in place of 8, not kept) | 6 | 9.5 |
| (those, and huge pages again) | 59 | 12.3 |
| BFD by default; timers after every 16 KiB read; a late keepalive hastens the next | 2 and 8, all in handshakes | |
| handshakes go ahead of a round of reads | 0, 0, 3 and about 9 | 4.6 in the first two |
| a second thread sends late keepalives | 11 and 16: handshakes of large originators, and the send hold timer | |
| 4,096 own prefixes to a slice, not 32,768 | 1, 0 and 0 | 15.5, 8.2 and 5.7, by the main thread |
| BFD rests; a Kestrel has 8 min to read; overdue replacements go out of turn | 0; then 0, 0 and 0 side by side | 3.9 to 4.7 |
| **keepalives on whole seconds** | **0, 0 and 0** | 4.7 to 4.8 |

| build | cold start, s | withdrawals of last resort | BFD's share of the core |
| --- | --- | --- | --- |
| 0.1.0 | 100; 83, with 19 resets | | |
| before BFD rested | 238, 207, 128; 100 beside that 83 | 3,748 to 67,483 | 26% (43% at nice -20) |
| BFD rests | 50; 75, 71, 72 | 0 | 8 to 10% |
| **the last** | **50, 56, 61** | **0** | 7% |
| BFD rests, `--plain` | 116, with no reset | 8,014 | |

No link was suspected. The lab fails the runs over 60 s for promise 3.

**A wrong guess:** that the long time slices were the cause. What counts is the processor time between two
looks at the timers, since the scheduler makes a thread wait about a second for each millisecond. One read of
64 KiB took 4 ms. A hub's round of 40 reads took 10 s, during which new neighbors waited for its first
KEEPALIVE. And a socket that had been full was not tried again until the round was over.

Short steps were not enough. Any step, even the smallest slice, now and then took 10 ms, probably in the
hypervisor's page faults. Only a thread with its own share is safe from that, so one stands in for the main
thread's keepalives. It costs 0.8% of that core. A hung daemon must lose its sessions, so it does not cover a
thread that sleeps or has used 0.5 s of processor time, and stops after three hold times in any case. A thread that
is stopped by itself, as by a debugger, or waits for a disk, does keep its routes at its neighbors for that much longer.

**The send hold timer** caused one reset: a starved reader made no room for 60 s. The timer is for a neighbor that
talks but is stuck, and a stuck Kestrel stops talking. So one that takes route groups gets the RFC's 8 minutes.

**The last resort** in a cold start was by the rule: a neighbor withdraws a route as it finds a better one, and a router with
1 ms a second has not replaced it 12 s later. With route groups, the replacement now goes where the withdrawal did.
In standard BGP that would be a message for each row, so there the withdrawal stays.

## When BFD rests

| option | |
| --- | --- |
| no BFD until the tables are exchanged | not built. Without BFD, TCP is asked every second, and a starved neighbor's may not answer |
| slow until the router is first calm | not built. Small routers are calm early, and it does nothing for later overloads |
| **a packet a second, after 3 s of waiting for a processor** | chosen. Either end slows both directions by a Poll sequence, and an ordinary repair is over sooner |

Median detection in nine cuts at 75 daemons a core, side by side: 0.44 s with resting against 0.46 s without, and
on a busier machine 0.50 s against 0.66 s. A second cut during a repair of more than 3 s takes about 2 s to notice, by
the intervals; that was not measured.

A false suspicion needs an alarm while the neighbor's kernel cannot acknowledge. Two sources of needless alarms
were found by reading: a Poll that only changes the interval, and BFD's all-clear waiting behind a long round of reads.

## The idle cost

Microseconds a second for one of 75 daemons on a core, with six neighbors, in two runs.

| | routing (wake-ups) | BFD | late keepalives |
| --- | --- | --- | --- |
| before | 349, 374 (6) | 763, 798 | 32, 35 |
| timers on whole seconds; BFD with timer slack, and its sockets unwatched | 120, 116 (2) | 726, 584 | 15, 13 |

Since then BFD also sends late in its window, for about 5% fewer packets. Three fifths of its time is the kernel's sending.

## Huge pages

| 60 daemons, realistic table, two cores, two runs | CPU s | median memory, MiB |
| --- | --- | --- |
| **small pages** | 25.0, 25.9 | 20.2, 20.1 |
| huge pages (`glibc.malloc.hugetlb=1`) | 23.2, 23.9 | 21.7, 21.9 |

They save 7% of the time, but cost 1.6 MiB a daemon and, as above, sessions. For one router they were a draw
in that test. But on a quiet machine its benchmark was then slower than 0.1.0 in code that had not changed and that waits for memory. So
a heap past [48 MiB](standard-bgp.md#huge-pages) gets them again, which leaves out the exchange's daemons.

## Receive buffers

A fixed buffer turns Linux's tuning off, and `net.core.rmem_max` keeps a fixed one small. So the buffer is
fixed only once TCP has seen a round trip under 1 ms, which is where crowded hosts have their sessions.
Judging by the handshake alone failed: a busy host inflated that one sample, and a near neighbor got 4 MB.
So the least round trip is read again before each read, until the buffer is fixed. Seconds to load 50 MB, from `test_resources.py --full-size`:

| round trip | 1 ms | 10 ms | 40 ms | 200 ms |
| --- | --- | --- | --- | --- |
| Kestrel | 0.29 | 0.36 | 1.00 | 4.85 |
| BIRD 2.0.12 | 0.69 | 0.78 | 1.70 | 5.00 |

15 MB over 200 ms took 0.1.0 11.9 s, and now 2.3 s, against BIRD's 2.2 to 2.3. Socket memory with many
distant neighbors on a crowded host is bounded only by the kernel's own limits, and [was measured later](bugs/025-socket-memory.md).

## Memory and idle neighbors

- Nine million routes take 256 MiB, of which 20 stay after they leave. Offers never move, so a chunk that
  several neighbors' offers share is reused and not freed.
- Catching `std::bad_alloc` was rejected: the table is not safe against exceptions halfway through a change,
  and a control group kills without one. The daemon watches its size, and acts an eighth short of the limit.
- One keepalive among 4,000 neighbors cost 365 us of processor time to receive, and now 95, against 78
  among ten.

## The planned stop

`drain` lowers the preference of a neighbor's routes too. Done to all neighbors at once, that would make all
preferences equal, so a peer's shorter path would displace a customer's, and providers would be sent
withdrawals. A stop therefore tags only what it sends.

## A repeat that failed

Seeds 1 to 3, beside two other labs that filled 26 cores, took 95 to 103 s, and with seed 1 three neighbors of one router
reached their hold time.

**The time was the machine's.** On an 8-core virtual machine, the build that had taken 50 to 61 s ran side by side with the new one:

| cold start, s | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| the earlier build, with two to four cores busy | 65, 80 | 75 | 72 |
| the later one, beside it | 74 (under `perf`), 83 | 72 | 81 |
| the later one, with seven cores busy | 114 | 121 | 114 |
| after the changes below, three side by side | 79 | 80 | 80 |

The core stores 360 million prefixes, and over a quarter of its time is hashing them, which waits for memory that other cores share.
A difference of a few percent between the builds is within this noise. So huge pages were a wrong guess: the median daemon has 15 MiB.

**The resets were the code's.** A build that logged each look at a line silent for 7 s found two holes in the second thread's cover.

| the main thread was stopped | looks, beside two busy loops at nice -20 | now |
| --- | --- | --- |
| after a short write, in the middle of a message | 223 | the second thread keeps the rest of that message, and sends it |
| as `send` returned, holding the line's lock | 118 | no lock is held in a call. The kernel's count of bytes tells how the call went |
| in all, after those changes | 9, none with the lock held or in a call | |

Neither of those two runs reset a session, so the reset itself was not reproduced. But its router had a table to send to just those
three neighbors, which fits the first hole. A call that has taken no byte stays uncovered, as it may be yet to begin.

A mark in BFD's packets that excuses a starved neighbor was not built. It would cover a held socket lock too. But it needs BFD to be up, which
in a cold start comes after the first flood, and it helps no other make.

## Reloads of a starved router

With 20 daemons a core, a removed own prefix stayed for 20.7 s, and 17.2 s in a repeat. Reading 170,000 prefixes in 85,000 sets took 0.23 s of
processor time, which was 5 to 7 s of waiting, and a request waits for the reload before it. Comparing the lists then took 125 turns, and up to 3 s.
Reading now takes 0.6 times as long, and a late router compares more in a turn. The same campaign's longest wait fell to 8.6 s.

Parsing every line's communities, to do without the table of spellings, was a little quicker there. With 40 prefixes to a set it took twice as long.

## Costly input

A crafted read of route groups took 0.4 s. Reading such sessions 4 KiB at a time bounded that well, but cost a dense cold start 8 to 13% of its
processor time, and at first a third more messages, as each piece passed for a lone change. So reads stay whole, and what is left after 10 ms is put off.

## On the last build

Seeds 1 to 3 on 8d3d5e5 took 121, 120 and 112 s, with no reset, suspicion or last resort, although the routing thread was up to 9.3 s late with a
keepalive. Side by side on that machine, seeds 1 and 2 took 105 and 84 s with d7caed5, and 94 and 102 s with 8d3d5e5. On another, with
7bcc2e7, they took 102 to 108 s, of which 23% was clearing fresh pages, and 19% the prefix index and placing prefixes.

With the source of 72db30f, beside other runs on one machine, seeds 1 to 3 took 87, 90 and 87 s, with no reset or suspicion.
