# Two distant reflectors that each prefer the other's copy flapped in step

**Found by.** A model testing the fix of [923](923-next-hop-self-spares-make-a-loop.md). It is older than that fix, but version 0.3.1 came to rest after 8 changes.

**How it shows.** Two reflectors export with `set_next_hop = "self"`, and the IGP puts them nearer to each other than to their common client. Their session takes 0.3 s each way. Both take the other's copy at once, withdraw their own, and return to the client's route. That repeats in every round trip for over 60 s, and packets loop meanwhile. With ADD-PATH this took the place of the lasting loop of 923.

**Cause.** There are two stable states, and nothing breaks the symmetry. By reading, `Holds::would_break()` is false between two clients, so no stay begins. With ADD-PATH, reflectors that are not each other's clients flap too, and that was not traced.

**The attempt.** [A patch](../experiments/stay-for-a-reflectors-copy.patch) makes `would_break()` true when a client's route yields to one with a longer cluster list. It was built and run once for each case, with 200 prefixes.

| case | changes of the best route for each prefix in 60 s | at rest then? |
| --- | --- | --- |
| each other's clients | 104 | yes |
| the same with ADD-PATH | 197 | no |
| not clients, with ADD-PATH | 199 | no |

So it leaves ADD-PATH as it was, and the plain case still flaps for about half a minute. It was not kept.

**A second attempt.** With [this patch](../experiments/a-route-beats-its-copy.patch), a route never loses to its own copy, which has the same originator and a cluster list that ends with the route's.
One stable state is left, and in all three cases each prefix's best route changes once. But the rule departs from RFC 4456 §9, and the other reflector may follow the RFC. That one then always takes our copy, and packets loop for good if our way to the client leads through it.

[A script](../experiments/reflectors_in_a_line.py) puts the three routers in a line, in the stable state that works, and upgrades the far reflector from e0211dd8. Each case was run once.

| the near reflector | with the patch | without it |
| --- | --- | --- |
| has the patch too, or is the same build | packets leave | packets leave |
| runs e0211dd8 | they loop | they leave |
| runs BIRD | they loop | they leave |

So an upgrade could turn a working network into a lasting loop, and the patch was taken out again.

**Only thought about.** The rule could be kept to cases where the ways to the two next hops begin with different gateways. But any router further along our way to the client may follow the RFC, prefer the copy, and reach its next hop through us. A router cannot know that from its own routes.

**Why the first attempt failed.** Both reflectors stayed equally long, so they still moved together. It also began a stay only after a fallback, which by reading is not counted when all recipients have ADD-PATH.

**Fix.** A route that is beaten by its own copy, from a reflector to which we reflect it, stays for 0.7 s, or for 2.1 s if that reflector has the lower identifier. So one moves first and takes back its copy, and the other never moves.
The decision is unchanged, so the second attempt's loops cannot arise. A reflector of another make, or of e0211dd8, moves at once and is simply the first. The rule also covers import rules that prefer the other reflector's routes.

| 200 prefixes, 0.3 s each way, one run each | changes of the best route for each prefix |
| --- | --- |
| two of this version, in the three cases above | 2 at one reflector and 1 at the other |
| this version beside BIRD or e0211dd8, with either identifier | 1 |
| two of e0211dd8, upgraded one after the other while they flap | 20, and none once the first had been upgraded |

**A wrong guess.** At first the stays were 1.4 and 2.8 s with catalogs. With 0.6 s each way, the simulator then showed one round of the flap.

**Cost.** A copy that is really the better route takes over up to 2.1 s later. The route that stays leads to the same exit.
If news takes longer than the 1.4 s between the two stays, the reflectors can still move together. That was not run.

**Tests.** `tests/sim/stories/reflector_copies_test.cpp` counts the changes. `tests/system/routes/test_distant_reflectors_flap_in_step.py` has lost its mark and gained the two cases with ADD-PATH.
Without the fix, two of its three cases still flapped after 60 s in one run, and the third had come to rest by chance.
