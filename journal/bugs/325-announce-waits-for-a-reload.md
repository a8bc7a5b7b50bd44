# `announce` waited for the whole of a reload

**Found by:** a model trying to break the fix of [322](322-own-additions-outrun-export-rules.md), which caused it.

**How it showed:** Just after a reload of an import and an export rule, a prefix from `announce` reached another neighbor after 2 to 4 s, and not 0.01 s.

**Cause:** That fix took every change of an own route for one of the reload's list.

**Fix:** A slice that has live routes to follow keeps its lone changes. Up to 16 rows of the list can go with them.

**Test:** The second of `tests/system/operations/test_reload_holds_nothing_up.py`.

**Cost:** None.
