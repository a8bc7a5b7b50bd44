# A lost neighbor removed an own aggregate's `unreachable` route

**Found by.** A model testing the set-ups that operators have. The fixes of [74](074-blackhole-of-a-distant-neighbor.md) and [189](189-own-prefix-takes-neighbor.md) caused it.

**How it showed.** Unused space circled with the provider once a customer's link was shut beside a management default, or an inner router's route went beside `2000::/3`.

**Cause.** The neighbor's address fell under a wider route, and the whole aggregate was left out to keep that way.

**Fix.** An own prefix is never left out for a distant neighbor inside it. That gets an [exemption](222-own-prefix-takes-internal-neighbor.md).

**Test.** `tests/system/kernel/test_lost_neighbor_opens_own_prefix.py`.

**Cost.** None.
