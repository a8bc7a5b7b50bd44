# An own prefix stayed unreachable after the learned route in between had gone

**Found by.** A model testing the kernel's table.

**How it showed.** We announced a /24 and had learned a /20 around it. The host then got a /16 to the core, and the /20 was withdrawn. The /24's packets
were still refused a minute later.

**Cause.** A change of the host's routes clears `located`, but assesses only own prefixes, so the /20's `on_link` bit stayed false. A withdrawal does not renew
the bit, and `route_changed` went by it.

**Fix.** `route_changed` trusts the bit only where the prefix is located.

**Test.** `tests/system/kernel/test_own_prefix_stays_unreachable.py`.

**Cost.** One binary search of the host's inward routes for each withdrawal of a prefix that is not located. Not measured.

**Failed attempts.** None.
