# A range of all addresses doubled the kernel's table

**Found by:** a model testing the fix of [453](453-range-of-all-addresses.md).

**How it showed:** With an own prefix, `range = "0.0.0.0/0"` and a default route of the host, a table took 18 s to settle in place of 1.7 s.

**Cause:** Every learned route under the default got a `throw` route in the callers' table, although the entry around it threw already.

**Fix:** It gets one only inside a route of ours that takes callers. A change of the host now judges only those of our routes that it overlaps.

**Test:** the last one in `tests/system/kernel/test_range_of_all_addresses_stays_locked_out.py`.

**Cost:** None.
