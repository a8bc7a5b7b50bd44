# `withdraw` succeeded for a prefix that stayed announced

**Found by.** a model testing the operator's commands

**How it showed.** A prefix was announced by command, and then added to `originate`. `withdraw` said "withdrawn" and exited 0

**Cause.** The command looked at the file's list only if there was no announcement

**Fix.** It always looks, and fails. It still ends the announcement, which would otherwise return when the file drops the prefix

**Test.** `tests/system/test_origination.py::test_withdraw_fails_for_an_announced_prefix_that_is_now_listed`

**Cost.** None
