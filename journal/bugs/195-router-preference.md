# IPv6 router preference was ignored

**Found by.** A model testing the kernel's table.

**How it showed.** With two advertised default routes, a multihop next hop went by the one with `pref low`.

**Cause.** The view ordered routes of one metric by arrival alone.

**Fix.** That of [98](098-routes-with-one-metric.md): Linux is asked which it picks.

**Test.** `test_a_router_preference_decides_among_routes_of_one_metric` in `tests/system/kernel/test_dead_routes.py`.

**Cost.** None.
