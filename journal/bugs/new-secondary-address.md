# A secondary IPv4 address counted as fading

**Found by.** A model testing the set-ups that operators have.

**How it showed.** With a service's address and then the router's own in one subnet on `lo`, the service's became the next hop, though `id` named the other.

**Cause.** `IFA_F_SECONDARY` in IPv4 is the same bit as `IFA_F_TEMPORARY` in IPv6.

**Fix.** The bit means temporary only in IPv6. A secondary address still loses a tie, since two addresses that one script adds can have the same age.

**Test.** `tests/system/field/test_secondary_address_as_next_hop.py`.
