# Two distant reflectors that each prefer the other's copy flap in step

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

**Fix.** The choice itself was wrong: the cost to a reflector that is its own next hop is only a part of the cost to the exit. So a route never loses to its own copy, which has the same originator and a cluster list that ends with the route's.
One stable state is left, and no timer is involved. In each of the three cases, a prefix's best route changes once. Where reflectors leave the next hop alone, the copy has always lost, so nothing changes there.

**Cost.** This departs from the order of RFC 4456 §9. By reasoning, a reflector that follows the RFC still takes our copy, and packets loop if our way to the client leads through it. Before, that was one of the two stable states.
Two reflectors that are nearer to each other than to two different clients are not helped, which is the known oscillation of RFC 3345.

**Test.** `tests/system/routes/test_distant_reflectors_flap_in_step.py` has lost its mark, and has all three cases. The test of 923 now gives the other reflector another client's route.
