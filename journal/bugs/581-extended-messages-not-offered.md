# Extended messages were sent without having been offered

**Found by:** a model reading the code.

**How it showed:** In the new test, a neighbor that offers extended messages, but refuses an OPEN with them, was sent an UPDATE of over 4,096 bytes.

**Cause:** The limit on messages went by the neighbor's OPEN alone. RFC 8654 allows that, but a router may enable them only if both ends agree. Since 457, no session could come up in that state, but the fix of [580](580-refused-n-bit.md) makes it possible again.

**Fix:** Both OPENs must have the capability.

**Test:** `test_no_extended_message_is_sent_unless_we_offered_them` in `tests/system/test_refused_capability.py`.

**Cost:** None.
