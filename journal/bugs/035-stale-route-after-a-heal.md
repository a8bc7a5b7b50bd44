# A stale route is used after a heal

**Found by:** a reading of the manual; repeated with BIRD 2.0.12.

**How it showed:** BIRD withdrew a route during a cut, and the router had a backup. After a cut of 3.5 s the withdrawn route was in
use again from 1.2 to 3.1 s after the heal, after one of 4.5 s from 1.3 to 2.2 s, and after one of 2 s not at all.

**Cause:** The withdrawal waits in the neighbor's TCP, whose timer has backed off. Nothing that we send makes it resend sooner.

**Fix:** A healed link displaces no backup until the neighbor's TCP has had its turn. That is so once any of its bytes have come and four round trips have passed.
An idle neighbor may send none for a minute, so there is also a bound, which follows from TCP's doubling: its next try is at most as far ahead as the start of the cut, or its last bytes, are behind.
The wait is at most 30 s, for promise 3. A neighbor that has no routes does not wait.

No invariant can replace that bound, since the socket shows nothing of a waiting withdrawal. The wire does: in a capture, the neighbor's bare acknowledgements had a sequence number 27 past the last byte that had arrived.
Reading those takes a packet socket and `CAP_NET_RAW`, and was not built.

**Cost:** The link of an idle neighbor with a long hold time returns about as long after the heal as the cut lasted, while the backups carry its traffic. With BIRD, a hold time of 90 s and a cut of 9 s, it took 11 to 13 s.
Another Kestrel sends within a second of the heal.

**Left:** A prefix without a backup returns as soon as the link answers, even if it was withdrawn meanwhile, since waiting would prolong the outage of all the others. After a cut of over 30 s, a stale route can still displace its backup.

**An attempt at the first** took the link's routes out of use from the heal until the neighbor's TCP had had its turn ([the patch](../experiments/guesses-about-the-host.patch)). It passed `test_a_withdrawn_only_route_goes_soon_after_the_heal`, which is marked.
But after a cut of 9 s, a prefix that had not been withdrawn was then without a route for 4.8 s on a working link, against none before. So it was not kept.

**Test:** `tests/system/sessions/test_stale_route_after_a_heal.py` failed before, and `LinkAfterACut` has the unit tests.

**Earlier:** Between Kestrels the wait of 1 s suffices from Linux 6.15 on. On older kernels a quiet session now resends
[more often](030-short-cuts-on-old-kernels.md) between 3 and 5 s into a cut.
