# A provider's own table made a slow link poor (1072)

**Found by:** `test_a_providers_own_flood_is_no_cut`, which failed in 4 runs of 15 once links could be poor.

**Cause:** On a link of 64 or 500 kbit/s with a queue of 2 s, the table fills the queue, which then drops runs of BFD packets. Two runs counted as flapping, and every route that had arrived lost preference.

**Fix:** What BFD's count finds is ignored while the link is suspect, or TCP measures a queue of over 0.25 s. One of the two held throughout twelve traced floods. A session that has received under 4 KB and has nothing waiting gets no such excuse. Outages that make the link suspect count as before.

**Still open:** TCP forgets a long queue only as keepalives are answered, so real loss can go unnoticed for about a minute after a flood. A link that other traffic keeps that full is not called lossy either.
