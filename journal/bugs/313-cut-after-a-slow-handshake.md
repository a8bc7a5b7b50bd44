# A cut soon after a slow handshake was noticed late

**Found by:** a model trying to break the fixes of repair.

**How it showed:** After a handshake of 1.3 s, a one-way cut took 3.7 s to notice, and a full cut just after a pause of the neighbor 3.3 s.

**Cause:** TCP's estimate of a slow round trip counted in full if the neighbor was still heard or an alarm had just proved false, though it came from the handshake.

**Fix:** Until 32 packets have been delivered, the estimate counts for 2 s at most. By then the handshake's share of the mean is under 2%.

**Test:** `tests/system/sessions/test_cut_after_a_slow_handshake.py`, and two cases of `CongestedLink`.

**Cost:** A queue of over 2 s in a session's first 32 packets can make its link suspect.

## The rest

A one-way cut still took 2.3 s to notice, in place of 0.7 s. An estimate that has only fallen since the session began knows of no other delay than the handshake's. So within those 32 packets it now counts only once it has risen.
`test_it_is_noticed_as_soon_as_any_other_cut` has lost its mark, and `JudgedLink.TheEstimateOfASlowHandshakeDelaysNoVerdict` is the unit test.

**Cost:** A queue in a session's first 32 packets that is shorter than its slow handshake can make the link suspect, as a sudden queue can at any time.
