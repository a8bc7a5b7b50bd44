# Each container that came or went cost a second of processor time

**Found by.** A model testing the set-ups that operators have.

**Cause.** Linux changes some routes without a notification, so every link event had the whole table listed again. The listing was also quadratic in the number of links,
since each has a route for `fe80::/64` and one for `ff00::/8`, at one metric.

**Fix.** The view already drops a link's routes when Linux does. What it cannot tell is what becomes of a multipath route, so only a link that has a path of one causes a listing.
So does an address that is the source of a route on another link. The view now keeps routes of host scope on a link that is shut, as Linux does, which the listing used to mend.
It leaves out the two routes that every link has, since no next hop is looked up in them.

| processor time for a link with an address and a route | before | after |
| --- | --- | --- |
| beside 500,000 routes | 0.9 to 1.1 s | 0.011 s |
| beside 2,000 links | 0.9 to 1.1 s | 0.009 s |

**Test.** `tests/system/field/test_container_churn.py`, with `--full-size`. `test_lookups_at_random.py` and `test_host_at_random.py` compare the view with Linux.

**Not tried.** A rest between listings would still cost a core under steady churn, and would delay the listings that matter.
