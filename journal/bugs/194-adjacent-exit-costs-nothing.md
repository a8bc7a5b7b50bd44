# An adjacent exit cost nothing, whatever its metric

**Found by.** A model testing the kernel's table.

**How it showed.** An exit over an unnumbered link or a tunnel at metric 1000 beat one at 20.

**Cause.** Any next hop that was its own gateway counted as on one of our links.

**Fix.** One with a host route, outside our subnets, costs that route's metric.

**Test.** `tests/system/kernel/test_adjacent_exit_costs_nothing.py`. The model in `test_host_at_random.py` had the same mistake.

**Cost.** None.
