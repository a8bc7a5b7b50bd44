# An own prefix cut off an internal neighbor, or a range's caller, behind the default route

**Found by.** A model testing the set-ups that operators have.

**How it showed.** The session never came up.

**Cause.** The only remedy was to leave the whole `unreachable` route out, which [189](189-own-prefix-takes-neighbor.md) would not risk for an internal neighbor. Ranges were not considered.

**Fix.** Our route stays, and the neighbor or range gets an exemption: a copy of the host's way, with its source, for that address or range alone (`kernel_exemptions.cpp`). It is written while our longest route
for the address would take it. The same rule ends [224](224-plan-misses-refused-routes.md), [227](227-lost-neighbor-opens-own-prefix.md) and the first half of [228](228-shut-link-takes-other-routes.md).

**Test.** `tests/system/kernel/test_own_prefix_takes_internal_neighbor.py`, and `test_own_prefix_takes_neighbor.py`.

**Cost.** The address of a dead neighbor, and the unused part of such a range, follow the default. The copy has one path, and no `mtu` or other option of the host's route. It names its gateway, so [zebra may copy it](188-zebra-copies-dead-ends.md).

**Since then.** A range has no such exemption any more, so its unused part is `unreachable` again ([233](233-range-in-own-prefix-stays-locked-out.md)).
