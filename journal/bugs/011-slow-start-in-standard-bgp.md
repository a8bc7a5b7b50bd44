# A cold start in standard BGP takes over 60 s

This also covers bugs 26 and 27. **Still open.**

**Found by:** the lab, with `--plain`.

**How it showed:** 1,000 daemons on 8 cores took 73 s to start beside other work (`--seed 921`). On an otherwise idle AMD EPYC virtual machine
cbc0d0c took 60.6 s, 471 processor seconds and 565 million UPDATEs.

**Cause:** An UPDATE costs about 0.8 µs in and out, and no function has over 7% of that. Among 500 daemons, 1,582 million prefixes were sent where the final
state needs 957. Counted by the changes that outdated what had been sent:

| the installed route | million prefixes sent in vain |
| --- | --- |
| was a provider's, and a colleague's shorter one came. These are then withdrawn too | 200 |
| was replaced by the same provider | 119 |
| went to another provider | 60 |
| was a colleague's | about 70 |

So even with no route sent twice, a start would take an estimated 45 s.

**Fix,** in part: Loading a row's labels before its UPDATEs are written took 2 s off 140. And a router that runs 0.2 s late no longer lets new routes wait for more input,
unless it is swamped. That change has only these runs, and no test; none of them had a partition. The first two pairs ran side by side, with no wait for any router. The third ran in turn on another
idle machine, whose host kept the first run's processors waiting for 7.6 s.

| | processor s, with the wait; without | million UPDATEs | clean, s |
| --- | --- | --- | --- |
| 250 daemons on 2 cores | 141; 119 | 132; 126 | |
| the same, with the cores swapped | 169; 158 | 131; 128 | |
| 1,000 on 8, from 9f91996 | 688; 554 | 567; 559 | 89.7; 71.5 |

**Test:** `test_standard_bgp` in `tests/system/deadlines/test_thousand_daemons.py`, expected to fail.

## Failed attempts

500 daemons on 4 cores of a busy machine, one run each. The unchanged daemon sent 245 to 272 million UPDATEs in five runs, for 217 to 311 processor seconds.

| design | million UPDATEs |
| --- | --- |
| each worklist in the order of path length, so that better routes come first | 245 |
| in the order of origins, so that a prefix comes from all sides at once | 259 |
| nothing is sent for 4 s, or until all sessions are up | 258 |
| new routes wait for input for 10 s, not 0.5 | 281 |
| they do not wait for input, and go by path length | 232 |
| by path length, and providers' routes are passed on only after End-of-RIB from all providers, and to customers after that of colleagues too (as RFC 4724 §4.1 defers) | 251 |

Two changes to the cost of an UPDATE were tried too. Loading the index's buckets in bursts, as catalogs do, took 13.2 s to 12.5 in a run beside the unchanged build, which is within the noise.
Huge pages gave 219 processor seconds for 272 in one run, but the unchanged daemon has reached that, and they made the mesh of [bug 150](150-many-origins.md) slower.

How the 20% more processor time since e131e18 ([cost-of-the-fixes.md](../cost-of-the-fixes.md)) comes about was not traced.
