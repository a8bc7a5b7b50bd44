# When one anycast server left, most flows of the others moved

**Found by:** a model trying Kestrel as an operator would.

**Cause:** Each set of next hops had a new resilient group, whose buckets owed nothing to the last one's.

**Fix:** The new group takes over the buckets of the old one. [The journal](../keeping-flows.md) has the design and its costs.

**Tests:** `tests/system/kernel/test_flows_stay_in_place.py` and `tests/unit/fib/buckets_test.cpp`.
