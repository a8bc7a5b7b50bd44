# Short cuts withdrew an only route, though the operator's BFD times were longer

**Found by:** a model that tried a site with one BIRD provider, `bfd = true` at 2,500 ms x 3, and a hold time of 60 s. e131e18 did not have it.

**How it showed:** Five cuts of about 2 s withdrew the provider's route once, for 2 to 4 s, while BFD stayed up.

**Cause:** The first guess was the link's judge, but it was `LifeWatch`, from [bug 10](010-cut-heals-during-pause.md). It discounts the first
bytes after each cut. With a cut between every two keepalives it discounted them all, and its deadline stayed where the first cut had put it. BFD did not help, since only a change of its
state was reported, and it never faltered.

A second case turned up on the way. Times that were set only at a neighbor of another make were ignored, so one missed packet and an unanswered
probe withdrew its routes, whatever its multiplier.

**Fix:** The deadline counts from the latest moment at which the neighbor is known to have been alive. Two facts give one:

- BFD that is up has had a packet within its detection time.
- A short segment that follows another after a gap was written after that one had left, whatever cut has held it up since.

Another make's only routes are withdrawn no sooner than its negotiated detection time.

**Not done:** Reporting each BFD packet to the routing thread would be exact, but would wake it six times a second for each neighbor.

**Test:** `tests/system/sessions/test_short_cuts_keep_only_route.py`, and `tests/unit/router/life_watch_test.cpp`.
