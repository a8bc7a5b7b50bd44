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
| **4,096 own prefixes to a slice, not 32,768** | **1, 0 and 0** | 15.5, 8.2 and 5.7, by the main thread |

So the aim of three clean runs was missed. The one reset was by the send hold timer, presumably because a
starved neighbor made no room for 60 s. Those cold starts took 238, 207 and 128 s, against 100 s for 0.1.0 and
114 to 120 s before BFD ran by default. In an earlier run, BFD's threads took 43% of the core at nice -20.

**A wrong guess:** that the long time slices were the cause. What counts is the processor time between two
looks at the timers, since the scheduler makes a thread wait about a second for each millisecond. One read of
64 KiB took 4 ms. A hub's round of 40 reads took 10 s, during which new neighbors waited for its first
KEEPALIVE. And a socket that had been full was not tried again until the round was over.

Short steps were not enough. Any step, even the smallest slice, now and then took 10 ms, probably in the
hypervisor's page faults. Only a thread with its own share is safe from that, so one stands in for the main
thread's keepalives. It costs 1.2% of that core. It stops after three hold times, since a hung daemon must
lose its sessions.

## Huge pages

| 60 daemons, realistic table, two cores, two runs | CPU s | median memory, MiB |
| --- | --- | --- |
| **small pages** | 25.0, 25.9 | 20.2, 20.1 |
| huge pages (`glibc.malloc.hugetlb=1`) | 23.2, 23.9 | 21.7, 21.9 |

They save 7% of the time, but cost 1.6 MiB a daemon and, as above, sessions. For one router they were a draw.

## Receive buffers

A fixed buffer turns Linux's tuning off, and `net.core.rmem_max` keeps a fixed one small. So the buffer is
fixed only once the handshake has shown a round trip under 1 ms, which is where crowded hosts have their
sessions. Seconds to load 50 MB, from `test_resources.py --full-size`:

| round trip | 1 ms | 10 ms | 40 ms | 200 ms |
| --- | --- | --- | --- | --- |
| Kestrel | 0.29 | 0.36 | 1.00 | 4.85 |
| BIRD 2.0.12 | 0.69 | 0.78 | 1.70 | 5.00 |

15 MB over 200 ms took 0.1.0 11.9 s, and now 2.3 s, against BIRD's 2.2 to 2.3. Socket memory with many
distant neighbors on a crowded host is bounded only by the kernel's own limits, and was not measured.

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
