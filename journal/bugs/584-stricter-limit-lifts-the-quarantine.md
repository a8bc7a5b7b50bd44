# A stricter limit ended a leaker's quarantine

**Found by:** a model reading the code, and another testing the operator's tools.

**How it showed:** A customer was closed at `max_prefixes`. After a reload that lowered the limit, or changed only `max_prefixes_action`, it leaked up to the limit again.

**Cause:** Any change of the limits lifted the quarantine.

**Fix:** Only a higher limit does, since only that says that the table may have been lawful. No limit counts beyond `max_prefixes`, or setting that key would seem to raise the limit on origins, which it replaces (`test_first_limit_lifts_the_quarantine.py`).

**Test:** `test_a_lower_limit_ends_no_quarantine` in `tests/system/routes/test_reload_forgets_a_penalty.py`.

**Cost:** None.
