# Packets were once lost for 27.6 s after one cut

**Found by.** The benchmark `forwarding isp --version 6 --routes 200000 --no-bfd`, at a load average of 110 to 730. It left no log.

**How it showed.** Once, and once more for 19.7 s with an internal session expiring ([the runs](../latches.md#what-the-last-packet-waited-for)).

**Cause.** Not known. OSPF, which BIRD runs there, is suspected of having lost its neighbors for lack of processor time.

**Not reproduced.** Five runs of the same command at 2f01e63, with the whole network on two cores and a load average over 200, lost packets for 1.8 to 2.6 s.
Nothing was changed for it, and it has no test.
