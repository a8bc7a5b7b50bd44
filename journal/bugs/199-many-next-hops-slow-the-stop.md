# With 2,000 next hops a stop took over 10 s

**Found by.** A model testing the kernel's table.

**How it showed.** 10,000 routes over 2,000 next hops with a backup: 12.8 s, against 5.1 s with one next hop. Losing that neighbor
took 1.4 to 2.7 s on a busy machine.

**Cause.** Linux waits for all processors whenever a group loses a member, about 1 ms, and the sweep removed members before their
groups.

**Fix.** The sweep removes groups first. The stop took 5.3 s.

**Test.** `tests/system/kernel/test_stop_with_many_next_hops.py`. It is `timed`.

**Cost.** None.

**Left.** A failover is still one request for each next hop, so at most 2,048 of them. The manual now says so.
