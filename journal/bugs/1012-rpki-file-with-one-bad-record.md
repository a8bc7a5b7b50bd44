# One bad record cost a whole RPKI file

**Found by:** a model that tried a published export of DN42's ROAs. Of 25 versions, 17 were refused.

**How it showed:** After a start there were no records, so every invalid route passed.

**Cause:** The reader threw at the first faulty value.

**Fix:** A fault inside a ROA or an ASPA skips that record. The log and `--check` name the first and count the rest. An ASPA with one faulty provider is skipped whole, since a partial list would make valid paths invalid.
A file with only faulty ROAs is still refused. It is in a form that we do not know, and reading it as empty would discard the last good version.

**Cost:** If another ROA covers a skipped one's prefix, that prefix's routes become invalid. The same holds for a cache.

**Tests:** `tests/unit/config_file/rpki_forms_test.cpp`, and `test_a_bad_record_is_skipped_and_logged` in `tests/system/test_rpki_file.py`. Both fail without the fix.
