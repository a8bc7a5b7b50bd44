# A cut soon after a slow handshake was noticed late

**Found by:** a model trying to break the fixes of repair.

**How it showed:** After a handshake of 1.3 s, a one-way cut took 3.7 s to notice, and a full cut just after a pause of the neighbor 3.3 s.

**Cause:** TCP's estimate of a slow round trip counted in full if the neighbor was still heard or an alarm had just proved false, though it came from the handshake.

**Fix:** Until 32 packets have been delivered, the estimate counts for 2 s at most. By then the handshake's share of the mean is under 2%.

**Test:** `tests/system/sessions/test_cut_after_a_slow_handshake.py`, and two cases of `CongestedLink`.

**Cost:** A queue of over 2 s in a session's first 32 packets can make its link suspect.

**Still open:** A one-way cut then takes 2.3 s to notice, in place of 0.7 s. A marked test in that file shows it.
