# `explain` said that a request discards while the host forwarded it

**Found by.** A model testing the kernel's table, as a lead.

**How it showed.** A customer's request lay behind a static route with a better metric, or in an earlier table.

**Cause.** The answer went by the offer alone.

**Fix.** It now says that a route of the host comes first. That route is the operator's, and keeps its place.

**Test.** `tests/system/kernel/test_blackhole_behind_a_host_route.py`.

**Cost.** None.
