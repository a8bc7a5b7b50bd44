# A swap of preferences took an iBGP or ADD-PATH neighbor past its limit

**Found by:** a model testing the core.

**How it showed:** A reload let one half of a customer's routes lose to another border's, and the other half win. The neighbor was sent 6,000 prefixes in place of 3,000, and closed the session for its limit.

**Cause:** The losing half stays installed for 0.7 s. Only eBGP neighbors without ADD-PATH [waited for stays](../swaps-by-count.md).

**Fix:** The stays that a change of import policy begins limit iBGP neighbors too, and keep the gate of ADD-PATH and `send_backup` closed. Other stays do not, since backups travel over those sessions after a failure.
For the gate, a walk that begins during this wait adds no stays to it, or endless reloads would starve new routes.

**Test:** `tests/system/operations/test_stays_trip_a_limit.py`.

**Cost:** After such a reload, new routes reached those neighbors up to 0.74 s later. With a reload every 0.02 or 0.3 s for 14 s, the longest wait was 1.4 s.
A backup that is a new prefix for the neighbor waits as long, if its failure falls into that moment.

**Not covered:** A swap that a neighbor makes with its own UPDATEs is no change of policy. Nor does the gate wait for the stays of a second reload that follows within the first one's. Both follow from the code, and were not run.
