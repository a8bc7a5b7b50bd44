# A provider's own table made a slow link poor (1072)

**Found by:** `test_a_providers_own_flood_is_no_cut`, which failed in 4 runs of 15 once links could be poor.

**Cause:** On a slow link with a queue of 2 s, the table fills the queue. A probe's answer comes late, so the link is suspect. The next comes later still, and that relapse counted as a second outage. Every route that had arrived then lost preference.
The full queue also drops runs of BFD packets. That was the first guess at the cause, but with only those excused, 4 runs of 42 still failed.

**Fix:** Neither counts while TCP measures a queue of over 0.25 s. Until it has measured one, a suspicion is no outage if bytes are still arriving, and BFD's losses are excused while the link is suspect. A session that has received under 4 KB and has nothing waiting gets no such excuse.

**Still open:** TCP forgets a long queue only as keepalives are answered, so real loss can go unnoticed for about a minute after a flood. A link that other traffic keeps that full is not called lossy either.

At 64 kbit/s the test still failed in 3 runs of 28, and in two of them the link was taken for cut. Without poor links it passed 24 of 24. The gauge's probes need over 150 kbit/s, and crowded TCP out. So the gauge now rests for 10 s after a gap that is 0.3 s longer than the missing packets explain. All of 52 runs then passed.
