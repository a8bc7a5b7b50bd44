# Reflectors and a provider's MEDs never settled

**Found by:** a model checking a record of the core against the promises.

**How it showed:** One prefix with three offers: a customer was sent 527,000 UPDATEs in a minute, without end.

**Cause:** The oscillation of RFC 3345. The left reflector has A (AS X, MED 20) and B (AS Y) from its clients, the right one C (AS
X, MED 10), and by identifier A beats B and B beats C. While left offers A, right installs and offers C. C removes A, so left
offers B. Right then installs B, and withdraws C. That brings A back. The standard decision has no fixed point there.

The cycle also runs among the clients of one reflector, and in a hierarchy, as a model testing the first fix found.

**Fix:** Every router with internal neighbors watches for a route that keeps losing on a step after MED (`oscillation_watch.hpp`), and pins it: a bit in that prefix's offer, which wins those steps.
Each still advertises only what it has installed, and nothing changes on the wire. A winner that flaps looks the same, so the pin is taken out once when all is quiet, and stays only if the cycle returns.

No rule that reads only the present offers could do this and keep what released files do. Right's offers B and C are also those of
the same AS without A, which is at rest with B.

The rule was chosen on a throwaway model of 3 to 9 routers, with random hierarchies, MEDs, costs and delays. That is no proof.

| who pins | the pin wins before | oscillating cases | left |
| --- | --- | --- | --- |
| reflectors | the cost | 2,338 | 20 |
| reflectors | external over internal | 2,338 | 12 |
| every router | the cost | 2,338 | 1 |
| reflectors, and others against a route that MEDs let out again | external over internal | 5,565 | 0 |

**Test:** `test_reflectors_never_settle.py`, `test_one_reflector_never_settles.py` and `test_random_meds_settle.py` in `tests/system/deadlines`, and `tests/unit/router/oscillation_test.cpp`.

**Cost:** A pinned route may lead to a farther exit, and shares no traffic. While a tied route flaps quickly at a reflector, and for three cycles after, the steady one stays installed.
A flap that pauses and resumes just as the pin is tried can leave it in. So can a cause that goes away out of this router's sight.

**Not covered:** Ending it takes about 15 cycles, and more where several routers try their pins. Cycles of several seconds, as beside routers with an advertisement interval, can make that longer than 60 s.

**Failed attempts:** The first fix favored all routes of one client and AS, and only over non-clients. That cannot be widened to clients: two prefixes can need opposite orders of the same two offers.
With a wait of three times the longest cycle, and a new trial at each change, the routers' trials set each other off, and random MEDs took about 45 s to settle.

**Not chosen:** Advertising a route that is not installed, by ADD-PATH or as the best of the clients', breaks promise 4. Comparing MEDs between ASes, or always ranking a client's route first, moves
the traffic of networks that settle today.
