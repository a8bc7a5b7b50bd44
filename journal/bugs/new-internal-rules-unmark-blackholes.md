# Rules on internal sessions changed how far a blackhole went

**Found by.** A lead from reading the code.

**How it showed.** An import rule that removed `*:*` sent a request to providers that was meant for our routers alone. One that
removed `OUR_ASN:*:*` kept a request from them. A rule that removed NO_EXPORT let another make pass on a blackhole that we do not
honor.

**Cause.** The reach was read from communities after the rules had run.

**Fix.** Import restores the marks of a vetted request. Import and export restore NO_EXPORT beside BLACKHOLE. A model trying to
break the fix found that import had been left out at first.

**Test.** `tests/system/operations/test_rules_keep_blackhole_marks.py`.

**Cost.** None measured.
