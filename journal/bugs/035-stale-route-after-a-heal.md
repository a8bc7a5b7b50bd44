# A stale route is used after a heal

**Found by:** a reading of the manual; repeated with BIRD 2.0.12.

**How it showed:** BIRD withdrew a route during a cut, and the router had a backup. After a cut of 3.5 s the withdrawn route was in
use again from 1.2 to 3.1 s after the heal, after one of 4.5 s from 1.3 to 2.2 s, and after one of 2 s not at all.

**Cause:** The withdrawal waits in the neighbor's TCP, whose timer has backed off. Nothing that we send makes it resend sooner.

**Still open.** The socket shows nothing of a waiting withdrawal. The link could wait for the neighbor's next bytes, but an idle one sends none for a third of the
hold time, which may be a minute, and a healed link is promised back within 3 s. The route is the neighbor's last word, and promise 2's
deadline counts from the cut.

**Not tried:** The wire does show it. In a capture of the test, the neighbor's bare acknowledgements had a sequence number 27 past the last byte that had arrived, which is the size of the withdrawal.
The link could stay suspect while there is such a hole, unless it is a whole number of KEEPALIVEs. That takes a packet socket and `CAP_NET_RAW`, and
would break the promise of 3 s whenever any UPDATE waits.

**Test:** `tests/system/sessions/test_stale_route_after_a_heal.py` checks that the stale route returns at most once.

**What was done:** Between Kestrels the wait of 1 s suffices from Linux 6.15 on. On older kernels a quiet session now resends
[more often](030-short-cuts-on-old-kernels.md) between 3 and 5 s into a cut.
