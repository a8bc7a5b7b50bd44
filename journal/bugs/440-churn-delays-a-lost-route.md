# A slow reader kept a few dead routes behind another neighbor's churn

**Found by:** a model testing deadlines.

**How it showed:** Every 10 s a provider changed 200,000 routes, or reset its session. A peer withdrew 50, and at c543695c a slow customer kept those for 62 to over 400 s.
The row core passed that script, since it sends lost routes' replacements first. It still missed the deadline if the peer replaced its routes, if a withdrawn route returned by another path,
or beside the resets if the customer read 40 kB/s in place of 100.

**Cause:** All lost routes shared one lane, and all other replacements another. What is marked during a worklist waits for its end.

**Fix:** For slow readers, each of the two has a lane for each source of the old routes, and the lanes take turns by the round. Lost routes leave one round in seven to the others.

**Not chosen:** The earliest deadline first. The backlog came earlier and has the earlier deadline, so the 50 would wait for all of it.

**Test:** `test_churn_delays_news_of_its_own_kind`, both of whose cases failed before, and `test_returned_route_at_a_slow_reader`, which was marked as failing.

**Cost:** A second worklist for a slow reader's changes. Beside other changes, its lost routes can take up to a sixth longer. Neither was measured.

**Left:** A source's few changes still wait behind its own many of the same kind. [Bug 520](520-dead-routes-wait-behind-beaten-ones.md) has the variants that this fix missed.

**A crash that this fix brought:** A model testing it found a use after free. Serving a lane can split a row, which can add a lane, and the loop held a reference into their vector.
It now goes by index. `tests/system/deadlines/test_slow_reader_crashes_the_daemon.py` crashed in 4 of 6 runs before.
