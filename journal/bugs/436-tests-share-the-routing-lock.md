# Tests with large kernel tables stall each other (436)

**Found by:** a run of CI on c543695c.

**How it showed:** One daemon installed only 63,000 routes in 60 s, and a test's own `ip` took 110 s for 20,000. Both cases of `test_listing_skips_ipv6_routes` ran meanwhile.

**Search:** We ran the two stalled tests on three cores, with and without those cases, and read the kernel stacks of their blocked threads every 50 ms.

| seconds | alone | beside the listing |
| --- | --- | --- |
| `test_stop_under_a_memory_limit` | 13.5 | 15.6 |
| `test_sound_objects_are_left_alone` | 1.2 | 1.4 |

**So the stall was not reproduced, and the listing is not its cause by itself.** No daemon was seen to hold the lock needlessly.
The only sleeps under the lock were Linux's own: it waits for an RCU grace period as the IPv4 trie grows or shrinks.

**Likely cause:** Each IPv4 route takes the lock anew, and all namespaces share it. The rates above are 1 to 5 ms a route, which is about one wait for a busy processor.
CI kept every core busy with compilers. This is an inference, and was not shown.

**Precaution, and no fix:** CI no longer compiles or lints beside tests. The two tests with 300,000 or more kernel routes and a time limit run alone, and so does the history check.
No test's limits, workload or seed changed, but those three have less load beside them, so this could hide a cause that we have not found.

**Cost:** CI takes longer; tests/README.md has its time.

**Test:** None. Forcing the stall means holding a lock that every namespace shares, which would fail whatever runs beside the test. The precaution is only an order of CI's stages, so a test of it would repeat the script.
