# Turning `asn` into a span enabled a disabled neighbor

**Found by:** a model testing the operator's tools.

**How it showed:** After a reload from `asn = 65101` to a span or `"external"`, or back, an unnamed neighbor that had been disabled was in service again.

**Cause:** A reload recognized a neighbor by its configured AS, which is 0 for a span.

**Fix:** A single AS and a span that admits it count as the same. For a neighbor from a range, the AS of its last session decides.

**Test:** `tests/system/routes/test_wider_asn_enables_a_disabled_neighbor.py`.

**Cost:** None.
