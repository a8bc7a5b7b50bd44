# A reflector gave a neighbor its own address as a next hop

**Found by:** a model testing the release.

**How it showed:** A client's route named another client, and was reflected to it, against RFC 4271 §5.1.3. `set_next_hop = "unchanged"` did the same on eBGP. Seed 610020237 of `kestrel-sim campaign --features` was that case: r10 kept the next hop 10.0.0.13 towards r12, whose address it is.

**Cause:** Export compared the recipient's address only with a next hop that a rule had named.

**Fix:** An iBGP neighbor without rules on next hops is left out of such a route's audience. For any other neighbor, the next hop is checked after the rules. Neighbors with equal rules still share that work, and the one that a route names is judged apart, for that route only (`Recipients::for_each_kind`). A route server's clients get no such test, since import confines a next hop to the sender's AS, which is not sent the route.

**Test:** `tests/system/routes/test_reflected_next_hop_is_the_recipient.py`.

**Attempt that failed:** For a neighbor whose rules may keep the next hop, the route was judged after the rules. Such neighbors then shared no encoding.
A model testing that found that a reflector with 300 clients took 17 s to replace 900,000 routes, in place of 2.6 s. That breaks promise 2, so it was undone. `test_next_hop_rule_multiplies_the_work.py` guards the deadline.

A model testing the present fix found two faults in its first version. It also withheld a route to which a rule had given another address, and ADD-PATH sessions that shared their work shared the verdict too. `test_own_next_hop_rule_misfires.py` shows both.

**Cost:** Not measured.
