# A range inside an own prefix got no exemption if the host had anything at its first address

**Found by.** A model testing the fixes of the kernel's table. It is the rest of [222](222-own-prefix-takes-internal-neighbor.md).

**How it showed.** A caller behind the default never got a session when a subnet or a static route began where the range does, or when the range was the whole own prefix.

**Cause.** Only the way to the range's first address was asked for. And an exemption for the own prefix itself would lose to the `unreachable` route by its metric.

**Fix.** The longest route over the whole range is copied.

That left a range that is the whole own prefix, with callers behind the default. An exemption for each half was tried, and [undone](332-shut-link-opens-own-range.md).

**Second fix.** The copy is now in the table of [197](197-route-locks-out-a-range.md), which only our answers to callers use. So the range may be the whole prefix, and its unused part stays `unreachable` for all other packets.
The guess of whether the default leads to a provider is no longer made for ranges.

**Test.** `tests/system/kernel/test_range_in_own_prefix_stays_locked_out.py`.

**Not tried.** An exemption for each caller, as in [197](197-route-locks-out-a-range.md), needs an unfinished handshake to look at, and Linux keeps none for a SYN that it has no route to answer.
