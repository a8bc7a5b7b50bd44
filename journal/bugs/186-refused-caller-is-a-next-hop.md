# A caller that was refused for its AS became a valid next hop of the range's AS

**Found by:** a model testing sessions and limits. The fix of 167 caused it.

**How it showed:** A member's route with that router as its next hop was accepted, and passed to the other clients.

**Cause:** An address was pooled when TCP accepted its call, before any OPEN.

**Fix:** It is pooled with its first session.

**Test:** `tests/system/connectors/test_refused_caller_is_a_next_hop.py`.

**Cost:** None.
