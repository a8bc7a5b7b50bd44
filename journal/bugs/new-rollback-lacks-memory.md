# A rollback failed for lack of memory

**Found by.** A model that read the manual, which admitted it.

**How it showed.** `reload --confirm` removed 500,000 own prefixes. Announcements then filled the memory, and the rollback was refused, so the unconfirmed settings stayed.

**Cause.** A rollback asked for memory like any reload, at a time when it could no longer do without it.

**Fix.** The reload [promises](../output-within-a-limit.md) an estimate of what its rollback needs, and is refused if that is not free.

**Test.** `tests/system/stress/test_rollback_lacks_memory.py`, which failed before.

**What failed.** The first estimate took the prefixes for new ones, and the test still failed. The table may still know them, and each then needs three times as much.

**Cost.** Routes have that much less room until the reload is confirmed.

**What remains.** The estimate has the own prefixes, a copy of the settings and [RPKI records](603-rollback-lacks-rpki-records.md). It lacks the extra cost of own prefixes that neighbors offer too.
Five workloads with 100,000 or 300,000 such prefixes all rolled back, probably since the rows that the reload frees stay with the table. One of them is now `test_rollback_of_prefixes_that_a_provider_offers_too`.
