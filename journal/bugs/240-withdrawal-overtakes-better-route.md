# A beaten route's withdrawal overtook the better route

**Found by:** a model checking a record of the core against the promises.

**How it showed:** In a full mesh of three, a provider had a main link on one router and a spare link on another. Each time that the traffic moved between them, the third router's customer lost most of the table for 0.1 s or more.

**Cause:** The beaten router withdrew its route inside at once. That reached the third router before the winner did, which then had no offer.

**Fix:** A route that an internal one beats takes a [detour](067-two-doubted-links.md), if a third router of ours holds it and may not have the winner from us.

**Test:** `tests/system/deadlines/test_withdrawal_overtakes_better_route.py`.

**Cost:** The beaten router announces the winner one hold later: 0.1 s by catalog and 0.4 s in UPDATEs, or up to 0.9 s under load.
In a chain of 200 routers with 10,000 prefixes, two cuts were repaired in 0.41 and 0.39 s, against 0.37 and 0.39 before. A member that came back took 0.62 s, against 0.24 (one run each).

**Left:** It is a timer. A third router that hears of the winner later than that is still left without an offer.

**On the new core:** The beaten route [stays installed](new-stays-that-cross.md) instead, and only where a preference tells two like exits apart. So the mesh's returns no longer pay for it. No invariant would do, since a router cannot know what a third has heard.

**Still open:** A peer's route that a customer's beats gets no stay, so a third router can withdraw the prefix for as long as the winner is late. A model checking the promises saw 3 to 380 ms.
c543695c passes that case. No fix was tried. `test_beaten_peer_route_leaves_a_gap.py` is marked.
