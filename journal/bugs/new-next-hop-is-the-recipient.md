# A rule could give a neighbor its own address as the next hop

**Found by.** A model testing the set-ups that operators have.

**How it showed.** `set_next_hop` in an export policy named one of the neighbors that use the policy. RFC 4271 §5.1.3 forbids sending it that route.

**Fix.** That neighbor does not get the route, and `explain` says why. Neighbors with equal rules share one encoding, so the neighbor's address is part of its export profile only if a rule names it.

**Test.** `tests/system/field/test_next_hop_is_the_recipient.py`.

**Not tried.** Refusing the file would forbid one policy for a whole LAN, and cannot know a range's callers. Sending our own address instead would draw packets that the rule meant for another router.

**Still open.** A received next hop that is passed on unchanged, as by a reflector, is not compared with the recipient's address. That takes a test for each recipient of a shared encoding.
RFC 4271 §6.3 has the recipient ignore such a route.
