# A catalog's body that lists a prefix twice did not end the session

**Found by:** `fuzz_catalogs` on 90c0ff0.

**How it showed:** The catalog was only refused, although docs/catalogs.md makes such a body an error.

**Cause:** A body that is unwelcome anyway, as for a default route, was refused before its repeats had been looked at.

**Fix:** Since 225f45c the repeats come first. Only a router with no room for catalogs still refuses a body unread.

**Test:** The case `PrefixTwiceBesideADefaultRoute`. On 6a9cd72, `fuzz_catalogs` tried 47,707 inputs in 35 minutes on a busy machine, and found nothing. Its coverage was still growing.

**Cost:** A body with a default route is shelved before it is refused.
