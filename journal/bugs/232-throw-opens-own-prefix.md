# A table that a rule picks by source made an own prefix circle

**Found by.** A model testing the fixes of the kernel's table. The fix of [221](221-unreachable-hides-source-table.md) caused it.

**How it showed.** The management table had one /64 of our /32. All the unused space of the /32 followed main's default, and the provider sent it back.

**Cause.** One inner route turned the whole aggregate into a `throw`, for all packets.

**Fix.** The aggregate stays `unreachable`, and the inner prefix gets a `throw` as an [exemption](222-own-prefix-takes-internal-neighbor.md). There is none under a nearer route of the host's in our table, or a learned one, which it would hide.

**Test.** `tests/system/kernel/test_throw_opens_own_prefix.py`.

**Cost.** A `throw` cannot tell packets apart. So other packets for the inner prefix itself follow main's default, if main has nothing better. The whole prefix still throws if it is the default, if the later table has
just that prefix, or if the later tables have over 256 prefixes.
