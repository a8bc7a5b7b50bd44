# After a new `router.asn`, routes with that AS in their paths stayed installed

**Found by:** a model testing the operator's tools. The released version has it too.

**How it showed:** On a session with `local_as` and no import rules, a route whose path had the new AS stayed installed and advertised for good, which breaks promise 1. A path with the old AS stayed rejected.

**Cause:** Such a session's OPEN does not change, so the reload keeps it. `judge_alike` did not compare our AS, so no route was judged again. An import rule hid that, since its fingerprint includes the AS.

**Fix:** `judge_alike` compares it. Every other setting that it leaves out resets the session. The manual now says that these sessions go on.

**Test:** `tests/system/operations/test_new_asn_keeps_paths_with_it.py`. Its trigger failed before.

**Cost:** Such a reload walks the table once, and a route keeps its old verdict until the walk reaches it, as after any change of import policy. Nothing was measured.
