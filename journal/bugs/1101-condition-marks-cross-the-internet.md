# Condition marks cross the Internet (1101)

**Fixed** before it was released.

**How it shows:** Providers got the marks `4294967294:ASN:ID` and `4294967293:ASN:ID`. A stranger's route with our mark was no witness, which switched our route on or off.
Any other marks on a witness were copied to our route, so a stranger could also make us announce it again and again.

**Fix:** A session with `internet_baseline` removes the marks in both directions, unless it is a sibling's. The relationship alone cannot tell, since a fabric's spines are providers.
Removing them toward every public AS was rejected: two such ASes could then keep each other's aggregates alive by default.

Two standbys whose marks were removed took each other for the primary, and came and went in step. So the random pause now follows every yielding.
It cannot part them if a route takes more than 2 s from one to the other.

**Tests:** `test_marks_do_not_cross_the_internet_baseline` and `Conditions.StandbysSettleThoughTheirMarksAreRemoved`.
