# A reload that originated prefixes which neighbors offer killed a limited daemon

**Found by.** A model trying to break the fixes of the memory guard.

**How it showed.** 30 peers gave the same 896,000 prefixes, in 20 MiB of 128. A reload that originated them all was accepted, and the daemon died. With room it peaked at 194 MiB.

**Cause.** Such prefixes become twins of our catalogs, and the installer named their offers one by one. So each got a row, with a cell for every source, until tidying merged them again. And
`has_room_for_own_routes` counted 20 bytes a prefix, whatever the table held for it.

**Fix.** A run of twins with one name keeps one row, and the reload now takes 34 MiB. Rows still split if the table has the prefixes in another order, so the estimate looks up about 16,000 of them and adds
the twins and rows that they would need.

**Test.** `test_known_prefixes[reload]` and `test_known_prefixes_in_another_order`, in `tests/system/stress/test_catalog_over_known_prefixes.py`. Both failed before.

**Cost.** Those look-ups in each reload and plan. The estimate supposes that no rows merge meanwhile, so it can refuse a reload that would fit. For shared catalogs see [336](336-reload-that-fits-is-refused.md).
