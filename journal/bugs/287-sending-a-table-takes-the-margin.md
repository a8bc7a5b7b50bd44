# Sending a table closed its source, or killed a limited daemon

**Found by.** A model testing the daemon under stress.

**How it showed.** With 900,000 routes just below the guard's line, a new customer got the silent provider closed. A few slow ones killed the daemon.

**Cause.** Worklists could take 19 MiB and more whatever the limit was. A charge faded only with further growth, so a table that was loaded long ago
still counted.

**Fix.** A worklist stops gathering at what fits in half of the room before the margin, or at 16,384 rows. Charges also halve with each second.

**Test.** `tests/system/stress/test_sending_a_table_closes_its_source.py`. Both cases failed before.

**Cost.** Near the limit, a route whose prefixes lie far apart takes more UPDATEs.
