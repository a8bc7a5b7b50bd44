# A rollback had no room to bring RPKI back

**Found by.** A model that fixed [the rollback of own prefixes](new-rollback-lacks-memory.md), and left this.

**How it showed.** `reload --confirm` removed a source of 270,000 records, and announcements filled the memory. The rollback was then refused, so invalid routes went on passing.

**Cause.** The room that is kept for a rollback left RPKI out.

**Fix.** It has 160 bytes for each record of a removed source, and 64 for each other record, which is an estimate of a new table's peak. If RPKI is turned off, it also has 32 for each prefix, to list the routes in use.

**Test.** `test_rollback_brings_rpki_records_back` in `tests/system/stress/test_rollback_lacks_memory.py`. Both cases failed before.

**Cost.** Removing a full cache with `--confirm` needs about 130 MB free. An upgrade during the wait does not keep this part of the room.
