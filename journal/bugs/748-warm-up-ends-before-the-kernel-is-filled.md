# The warm-up could end before the kernel had the table

**Found by.** CI, in a sanitized run of `test_no_packet_is_lost_when_one_of_a_members_routers_restarts`, which lost 71 of 1,526 packets.

**How it showed.** The restarted router was "ready to forward" 18 ms after its sessions came up, too soon for 10,000 kernel routes. It then attracted traffic for which it had no route.

**Cause.** The warm-up's timer can fire straight after a table and its End-of-RIB have been read. Those routes are not decided until the next turn, so the kernel seemed to have caught up.
c543695c passes the test, and 0b9a948f fails it.

**Fix.** The routes are decided before each look.

**Test.** `tests/system/kernel/test_warm_up_ends_before_the_kernel_is_filled.py` forces the race with short pauses. Before the fix, the kernel had none of 3,000 routes in six runs of six.
A first version used busy programs on the same core, and did not fail.

**Cost.** None is known.
