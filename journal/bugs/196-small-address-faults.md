# Two faults in what was known of IPv6 addresses

**Found by.** A model testing the kernel's table.

**How it showed.** An address whose `peer` had been replaced stayed announced after its removal. A `source` counted as absent
while it was tentative on another link.

**Cause.** Linux changes an IPv6 address's far end in place, and the view kept both entries. `can_send_from` looked only at the
first entry for an address.

**Fix.** A link has one entry for an IPv6 address, and all entries are looked at.

**Test.** `tests/system/kernel/test_small_address_faults.py`.

**Cost.** None.
