# A refused `show neighbors` aborted a limited daemon

**Found by.** A model trying to break the fix of bug 283.

**How it showed.** With 1,000 peers and a table near the limit, the daemon died of SIGABRT after a few proper refusals.

**Cause.** A work is refused by an exception from any allocation. The JSON library allocates a stack of values in a destructor, which cannot throw.

**Fix.** In an answer, an allocation whose size is a multiple of a JSON value's is refused only in the last sixteenth of the margin. The next one of another size is refused as before.

**Test.** `tests/system/stress/test_refused_answer_aborts.py`. It failed before.

**Cost.** The rule rests on the library's 16 bytes for a value.
