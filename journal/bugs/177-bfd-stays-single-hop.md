# BFD stayed down once a direct session had moved to a detour

**Found by:** a model testing sessions, links and BFD.

**How it showed:** Both ends went on sending single-hop BFD over the detour, which failed the TTL check. A cut then left an only
route until the hold timer.

**Cause:** The kind of session was guessed once, and afterwards only followed the neighbor's packets.

**Fix:** It is guessed again when the neighbor moves, when its packets stop, and when the BGP session ends.

**Test:** `tests/system/sessions/test_bfd_stays_single_hop.py`.

**Cost:** None.
