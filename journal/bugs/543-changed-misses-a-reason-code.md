# A reload that changed a `reason_code` reported no change

**Found by.** A model reading the code. Another then reproduced it on a real daemon.

**How it showed.** `changed` was false.

**Cause.** Filters were compared by their fingerprints, which leave out the codes.

**Fix.** The codes are compared too. Putting them into the fingerprint would have parted neighbors that can share their work.

**Test.** `tests/system/operations/test_tools_overlook_a_state.py`.

**Cost.** None. A rule's `name` still counts as a comment.
