# A reload that originates prefixes which neighbors offer kills a limited daemon (open)

**Found by.** A model trying to break the fixes of the memory guard.

**How it shows.** 30 peers give the same 896,000 prefixes, in 20 MiB of 128. A reload that originates them all is accepted, and the daemon dies. With room it peaks at 194 MiB.

**Cause.** `has_room_for_own_routes` counts 20 bytes a prefix, whatever the table holds for it. Which allocation takes the rest was not traced.

**Fix.** None has been tried.

**Test.** `test_known_prefixes[reload]`, in `tests/system/stress/test_catalog_over_known_prefixes.py`, is expected to fail.
