# A repair in a deep chain took seconds, since each detour waited for the next

**Found by:** the lab. The fix of [67](067-two-doubted-links.md) caused it.

**How it showed:** Among 1,000 routers in a chain with 60,000 prefixes (`--seed 925`), a small member's cut took 6 to 8 s to repair, where e131e18 took 1.4. With 900,000 prefixes it took 16 to 19 s, on a host that was mostly idle.

**Cause:** A router whose route had become worse, and that moved to a colleague's, asked the colleague whether that one worked, and kept its old route at the others meanwhile. The question went on towards the origin, and met routers
that were keeping their own old routes. Of about 680 such questions in one repair, 78 got no answer before their holds ran out, and those holds followed each other down the chain.

**Fix:** Such a detour asks nothing, and lasts one timer, 0.1 s on a prompt host. That is enough for the colleague's withdrawal to arrive if it has left its own route too.

**Test:** `detour_test.cpp`. With the fix that cut took 1.7 s, in one run.

**Cost:** The colleague's route is announced unconfirmed. That repair sent 357,000 UPDATEs, against 273,000 before and 338,000 with e131e18.

**Failed attempts:** Twice the timer gave 3.5 s.
