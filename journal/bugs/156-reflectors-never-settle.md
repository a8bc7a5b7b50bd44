# Two reflectors and a provider's MEDs never settled

**Found by:** a model checking a record of the core against the promises.

**How it showed:** One prefix with three offers: a customer was sent 527,000 UPDATEs in a minute, without end.

**Cause:** The oscillation of RFC 3345. The left reflector has A (AS X, MED 20) and B (AS Y) from its clients, the right one C (AS
X, MED 10), and by identifier A beats B and B beats C. While left offers A, right installs and offers C. C removes A, so left
offers B. Right then installs B, and withdraws C. That brings A back. The standard decision has no fixed point there.

**Fix:** Beside a reflector, [Kestrels remove MEDs at the border](../meds.md). MEDs that enter at another make can still flap. The tests are `test_meds.py` and, in `tests/system/deadlines`, `test_reflectors_never_settle.py`, `test_one_reflector_never_settles.py`,
`test_random_meds_settle.py` and `test_best_route_returns.py`. The rest of this page describes two cures that have been removed, as they stood at the time.

**Second attempt:** A reflector watches for that cycle. After twelve rounds, the client's routes from that AS win what MEDs leave
undecided, so right keeps C and left keeps B. Each still advertises only what it has installed, and nothing changes on the wire.

No rule that reads only the present offers could do this and keep what released files do. Right's offers B and C are also those of
the same AS without A, which is at rest with B. So the rule waits for the repetition, and an AS that settles is decided as before.

**Cost:** Until that session ends, the reflector also prefers that client's other routes from that AS to nearer exits, and shares no traffic between them and
others. A neighbor that really alternates twelve times between such two routes has the same effect.

**What it left open:** The cycle goes on among the clients of one reflector, as a model testing the fix found. One border router has providers X (MED 20) and Y, another has X (MED 10), and after 61 s a
customer still gets about 5 UPDATEs a second. Two reflectors of which one is the other's client had not settled after 30 s either. `OscillationWatch::route_changed` returns if the winner is a client's, and
`keeps_another_down` skips clients. `test_one_reflector_never_settles.py` and `test_random_meds_settle.py` show it, and are expected to fail.

The fix outlasts its cause: `test_after_the_highest_med_goes` in `test_best_route_returns.py` is expected to fail. It also wins before the cost, at one router, so by the code it can make a loop like
that of [250](250-flaps-leave-a-loop.md). That was not run. Unlike the pin below, it needs MEDs that really compete.

The fix also takes a Kestrel in the place of the right reflector. Among reflectors of other makes the cycle goes on, and a Kestrel beside them passes each change on, since
nothing slows a prefix that keeps being replaced.

**Failed attempt:** d50db53 *pinned* one prefix's route at any router where it kept losing on a step after MED, so that it won those steps. When all was quiet the pin was taken out once, and it stayed if the
losses returned. That ended all 5,565 oscillating cases of a throwaway model, and passed the two tests above. It was undone for [250](250-flaps-leave-a-loop.md) and [251](251-pin-outlives-its-cause.md), which are worse and need no MEDs.

Three repairs were weighed on paper, and none was built:

| repair | why it is not enough |
| --- | --- |
| pin only where MEDs compete | a rightful pin still outlives its cause, and can loop |
| let every pin expire within 60 s | a pin hides its own cause, so only taking it out can tell. A lasting cause would then start the cycle again each minute, and the AS would never converge |
| let the pin win only after the cost | no loop, but cycles in which a cost decides go on |

The present fix cannot be widened to clients either: two prefixes can need opposite orders of the same two offers.

**Not chosen then:** Advertising a route that is not installed, by ADD-PATH or as the best of the clients', breaks promise 4. Comparing MEDs between ASes, or always ranking a client's route first, moves
the traffic of networks that settle today.
