# A customer could blackhole a multihop neighbor's address

**Found by.** A model testing the kernel's table.

**How it showed.** `blackhole 11.0.0.1` was installed, and that neighbor's session expired.

**Cause.** `OwnLinks` skipped every neighbor whose route has a gateway.

**Fix.** It keeps the host's way to each neighbor. A discard route that would be the longest match for one is refused, also if
only a default or a learned route leads there. An ordinary route is refused if it is longer than the host's route and leads
elsewhere than to the neighbor or its gateway. One of the same length, and an own prefix, are left out and still announced.

**Test.** `tests/system/kernel/test_blackhole_of_a_distant_neighbor.py`. `tests/unit/fib/own_links_test.cpp`.

**Cost.** A learned prefix that holds a distant neighbor, inside a wider static route to it, was no longer used, until [exemptions](222-own-prefix-takes-internal-neighbor.md) came.

**Failed attempts.** Lengths compare only within one table. With a table of our own ahead of main, any covering route still took the
neighbor, as a model testing the fix found. Refusing those would refuse the default route, so such a neighbor now has a `throw` route
in our table (`tests/system/kernel/test_own_table_takes_distant_neighbor.py`).

With a rule narrower than the host's route, no `throw` route was written at first, since the rules were asked about that route's prefix.
A model trying to break the fix found it. They are now asked about the neighbor's address. The same mistake let an own prefix hide a wider route of a
later table, and a route be announced behind a dead one of an earlier table; both now go by each part that a rule names.
A range's callers were locked out likewise before they could call. So the parts of a range that the host reaches by a later table
have `throw` routes too, up to 4,096 for a range. All are in `tests/system/field/test_narrow_rule_takes_distant_neighbor.py`, but for the dead route (`test_dead_routes.py`).

A learned route *within* a range is still installed until a neighbor there has called, in any table. Servers commonly announce addresses of the
subnet that they call from, so refusing those would break working set-ups.
