# With `multipath`, a learned route took a share of a distant neighbor's packets

**Found by.** A model testing the fixes of the kernel's table.

**How it showed.** The best path led to the host's gateway to the neighbor, and an equal one elsewhere. No exemption was written, so some port pairs took the second. No lost session was seen.

**Cause.** Only the best route's next hop was compared with the host's way.

**Fix.** Every path that carries traffic is, also for a learned route with the same prefix as the host's. A route for just the neighbor's address is still judged by its best path, since no exemption could be longer.

**Test.** `tests/system/kernel/test_multipath_takes_distant_neighbor.py`.

**Cost.** None.
