# A route that stays is refused by the same reload's export rule (open)

**Found by:** a model testing the core. c543695c does not have it.

**How it shows:** One reload demotes a provider, so that another border's route wins, and also keeps that provider's routes from a customer. The customer gets a withdrawal, and the other route 0.7 s later. Two separate reloads leave no gap.
One UPDATE does the same if it makes a route worse and adds a community that the rule rejects. A model checking the promises found that.

**Cause:** The demoted route [stays installed](new-stays-that-cross.md) for a moment, and the new export rule refuses it. A stay is skipped if it would leave a recipient out, but that test knows only audiences, and no rules.

**An attempt that failed:** No route stays if a neighbor that may have both routes has new export rules ([the patch](../experiments/no-stay-under-new-export-rules.patch)). That closed this gap in three runs of three.
But two providers that lower a customer's preference together need their stays. If the same reloads also added an export rule for an unrelated prefix, a third network then lost the customer's routes in three runs of three, against none before.

An exact test would run the old and the new rules for each such neighbor and prefix inside the decision, and split the row by the result. It was not built.

**Test:** `tests/system/deadlines/test_staying_route_leaves_a_gap.py` and `test_filtered_detour_leaves_a_gap.py`, which are marked.
