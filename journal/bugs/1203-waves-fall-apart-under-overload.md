# Waves fall apart under overload (1203)

**Fixed,** before any release had it.

**Found by:** a trace of each gate in the filtering chain, at 75 and 125 daemons on a core.

**How it shows:** A partition takes longer than with no order at all, and dead routes can outlast promise 2.

**Cause:** Routers gave up on honest neighbors after 2 s, and on all after 10 s. A packed host had longer bounds, but only above 85 daemons on a core and only for good news.
One marker with losses also put a long wave of good news back on the 10 s limit, and that spread from router to router.

**Fix:** [Patience follows a measured overload](../waves-under-overload.md), for every kind of wave. Dead routes pass the gates earlier.

**Tests:** `OverloadedCarrier` in `tests/sim/stories/order_test.cpp`, `tests/unit/order/packed_host_test.cpp` and `tests/unit/daemon/overload_test.cpp`.
