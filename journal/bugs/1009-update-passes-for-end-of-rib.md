# An UPDATE with routes and an empty MP_UNREACH_NLRI passed for End-of-RIB

**Found by:** a model.

**How it showed:** A restarting neighbor's stale routes of that family would go before its table was complete.

**Cause:** The decoder took any empty MP_UNREACH_NLRI for the marker.

**Fix:** It is the marker only if the message has no other attribute, no withdrawal and no prefix (RFC 4724 §2).

**Test:** `tests/unit/wire/end_of_rib_test.cpp`, which fails without the fix.
