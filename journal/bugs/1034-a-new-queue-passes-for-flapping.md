# A queue that had just formed passed for flapping (1034)

**Found by:** a run of CI on fd5c88c5, in `test_an_only_route_stays_when_the_round_trip_jumps_to_600_ms`. Poor links caused it, and it was never released.

**How it showed:** The round trip jumped from 2 to 600 ms. The link was suspect, answered, was suspect again 0.34 s later, and so became poor. Letting the queue grow by another 0.25 s at about that moment did the same in 4 of 24 runs.

**Cause:** `ss` showed a round trip of 7 ms even after the first answer, since Linux had taken no sample from bytes that it had resent. So the next probe got only the usual 0.16 s, and that relapse counted as a second outage.

**Fix:** A relapse in the first 2 s of a suspicion is the same outage. By then TCP has measured any queue that is not taken for a cut anyway.

**A wrong guess:** I first meant to excuse a relapse whenever TCP's estimate shows a queue. It shows none.

**Cost:** A link of another make that flaps about once a second becomes poor one flap later. It is suspect meanwhile.

**Test:** `ReturningLink.IsNotPoorForFailingOnceMoreBeforeItIsInUse` failed before.
