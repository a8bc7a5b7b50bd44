# After an upgrade, taking the IPv4 subnet off an IPv6 session's link lost its IPv4 routes

**Found by.** A model testing the operator's tools.

**How it showed.** At any time after `kestrelctl upgrade`, removing our IPv4 address from the link of an eBGP session over IPv6 made that neighbor's IPv4 routes unusable for good. Without the upgrade, their packets went to the neighbor.

**Cause.** A handover counts every next hop with a specific route as fallen, in case it loses that route in the pause. Nothing took the mark off, and the sender never stands for a fallen address. A next hop that had been unreachable for a moment kept the mark in the same way.

**Fix.** An IPv4 next hop that is on the link of the IPv6 neighbor that named it is not fallen, whatever happened before. Any later loss that counts as a fall marks it again. What a handover carries is unchanged, so the mark of an older program is taken off too.

**What is left.** If the subnet goes during the pause of the upgrade itself, the next hop still counts as fallen until the subnet returns. That follows from the code and was not run. The new program cannot tell that from the loss of an IGP route.

**Test.** `tests/system/kernel/test_upgrade_marks_next_hops_as_lost.py`. The cases `upgrade` and `unreachable` fail without the fix.

**Cost.** None is known. No time was measured.
