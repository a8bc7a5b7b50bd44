# BMP sent End-of-RIB before it withdrew a restarted neighbor's stale routes

**Found by.** A model testing the connectors and the operator's tools.

**How it showed.** A neighbor returned with one route, and at End-of-RIB the collector still held 134,337 of its 200,000 old ones.

**Cause.** The feed ended the table as soon as the neighbor had, but stale routes are removed in slices.

**Fix.** It also waits until the neighbor has no stale route.

**Test.** `tests/system/connectors/test_bmp_table_ends_with_stale_routes.py`.

**Cost.** None.
