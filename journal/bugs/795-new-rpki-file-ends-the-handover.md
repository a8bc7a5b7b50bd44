# A move from an RPKI file to a cache and a local file had no records for a while

**Found by.** A model testing the connectors.

**How it showed.** Until the cache answered, invalid routes were announced, and those that `allow_rpki_valid` admits were withdrawn.

**Cause.** Any new file was taken to replace the old one at once. But a file beside caches may hold only a few local records.

**Fix.** A new file replaces the old one at once only if the reload adds no cache. Otherwise the old one serves on like any removed source, also through a further reload.
Letting it always serve on was dropped on paper: beside a cache that is down, an exchange of files would leave the old records in force for 30 s.

**Test.** `tests/system/connectors/test_new_rpki_file_ends_the_handover.py`, which failed before.

**Cost.** After such a reload the records of both files count, until the cache answers or for 30 s.
