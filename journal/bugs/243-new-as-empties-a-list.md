# A customer whose AS changed could lose its list without a refusal

**Found by:** a model reading the guard against emptied lists.

**How it showed:** One reload changed an unnamed customer's `asn` and found its list empty. It was not refused.

**Cause:** Such a neighbor counts as new, so the guard had no earlier list to compare with.

**Fix:** If nothing else matches, the guard compares with a neighbor that leaves the same address.

**Test:** `tests/system/operations/test_client_loses_its_list_to_a_namesake.py`.

**Cost:** Giving a customer's address to another with an empty list needs `--force`.
