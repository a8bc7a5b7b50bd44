# Nine quick reloads sent a neighbor the whole table again

**Found by:** a model trying to break the fix of bug 276, which caused it.

**How it showed:** Twelve reloads, 0.25 s apart, each changed an import and an export rule. The customer was sent 299,990 unchanged routes.

**Cause:** Revisions now wait for the import walk, so they piled up to the limit of eight, where the table is sent again in their place.

**Fix:** With eight pending, further reloads wait, as they do after 10 s of changes.

**Test:** `tests/system/operations/test_reloads_in_a_row_resend_the_table.py`.

**Cost:** The ninth such reload waits until one of the eight has been applied, and a second more.

**Still open, with no test:** If every second reload also changes a later neighbor's export rule, the table is still sent again. `is_piled_up` counts only the revisions of whoever changed last, and should count each neighbor's.
