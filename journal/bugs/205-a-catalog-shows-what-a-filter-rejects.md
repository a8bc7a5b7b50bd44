# A catalog showed prefixes that an export rule rejects

**Found by:** a model testing catalogs.

**How it showed:** A reload gave two of ten own prefixes a large community that a peer's export rule rejects. The peer connected
afterwards, and was sent a body with both.

**Cause:** The filter was asked about the naming offer for each entry, and not about the offer that the entry really had.

**Fix:** It is also asked about each entry's own offer from that source, in the sets and in spilled rows.

**Test:** `test_filtered_prefix_in_catalog` in `tests/system/catalogs/test_no_export_in_catalog.py`.

**Cost:** A neighbor whose filter rejects one such route gets that catalog's routes in UPDATEs.
