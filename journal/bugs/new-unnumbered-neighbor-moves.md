# An unnumbered neighbor at a new address was kept out until the hold timer

**Found by:** a model testing sessions, links and BFD.

**How it showed:** Its link-local address changed with no loss of carrier. With a hold time of 240 s, that breaks promise 3.

**Cause:** A second router on a link never displaced an established one.

**Fix:** It does once the first one's link has been suspect for 15 s.

**Test:** `test_a_silent_unnumbered_neighbor_gives_way_before_a_long_hold_time` in `tests/system/test_found_neighbors.py`.

**Cost:** Where two routers share such a link, a cut of over 15 s can hand the session to the other.
