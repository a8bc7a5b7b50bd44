# One cut counted as three outages

**Found by.** The history check, in the campaign `waves` with seed 125339147.

**How it showed.** Our direction of a customer's link was cut, and the other direction 2.2 s later. The router withdrew the link's routes, announced them, withdrew them and announced them again.
It then kept them until the hold timer expired, 9 s later. Promise 2 held.

**Cause.** Each keepalive that still arrived ended the outage. BFD raises one alarm when a packet is overdue, and another when it goes down. The second came just after a keepalive, and began a new outage,
which needs only 0.3 s of silence in place of 1.5 s. So the real silence of both directions was the third outage in a minute, and the link was spared as one that flaps.

**Fix.** On a suspect link, an alarm begins no outage unless BFD has been heard since the last one. A silence of 1.5 s still begins one.

**Test.** `LinkWithBfd.HasNoNewOutageWhenItsSilentBfdGoesDown` in `tests/unit/router/link_judge_test.cpp`.
