# Of two daemons in one table, the second never announced a prefix that both originate

**Found by.** A model testing the set-ups that operators have.

**How it showed.** Linux refused its `unreachable` route, though protocol and metric differed.

**Cause.** Such routes have one fixed metric.

**Fix.** The route that is there stands in for ours. Ours is written once that one, or its nexthop object, goes.

**Test.** `tests/system/kernel/test_two_daemons_one_own_prefix.py`.

**Cost.** None.
