# Shutting the one inner link made an own prefix circle, if it was also a `range`

**Found by.** A model trying to break the fixes of the kernel's table. The fix of [233](233-range-in-own-prefix-stays-locked-out.md) caused it.

**How it showed.** The callers' /26 was set down. All of the own /24 then followed the default to the core, which sent it back.

**Cause.** A range that was a whole own prefix got an exemption for each half once the host had no route into it. Linux deletes a shut link's routes.

**Fix.** The halves are undone. Looking at the link's addresses would not do: a shut link loses its IPv6 ones, and a static route over it leaves no trace.

**Test.** `tests/system/kernel/test_shut_link_opens_own_range.py`.

**Cost.** Callers of such a range that are behind the default are locked out, as in the release. 233 stays open for that.
