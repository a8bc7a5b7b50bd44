# A feed's route made a catalog show a rejected prefix

**Found by:** a model reading the code.

**How it showed:** We rejected one of a customer's prefixes, and a feed offered the same prefix. A peer then found it in the customer's catalog.

**Cause:** `may_see_entries` took any offer that was not rejected as a sign that the prefix is public.

**Fix:** A feed's offers count neither way.

**Test:** `test_a_feed_offers_a_rejected_entry` in `tests/system/catalogs/test_no_export_in_catalog.py`.

**Cost:** None.
