# Socket memory with many distant neighbors (measured)

**Found by:** a reading of [crowded-hosts.md](../crowded-hosts.md), which left it unmeasured.

**What was run:** Ten scripted providers, 100 ms away, each sent a table of 8.9 MB three times as fast as they could. The daemon was
paused for 0.5 s in every 2, so that its buffers filled. Linux 7.3, whose `net.ipv4.tcp_rmem` ends at 32 MiB; Debian 12's ends at 6 MiB.

**Result:** The receive queues held 72 MB at most, or 7 MB for each neighbor. The largest buffer's limit had grown to Linux's own.

**Why nothing was changed:** No queue is unbounded. Linux grows a buffer only by what we read in a round trip, stops at `tcp_rmem`, and
shrinks them all under `tcp_mem`; it holds no more than the neighbor has sent. The brief's concern is output to a slow reader, where
`TCP_NOTSENT_LOWAT` leaves the kernel 64 KiB and one write beyond what is in flight, at any distance. A fixed receive buffer made a
table over 200 ms five times slower. [The limits](../../docs/limits.md) now give the bound.
