# `--check --draft` judged a draft by the lists in its own folder

**Found by.** A model testing the operator's tools.

**How it showed.** A draft in another folder passed, and failed once it was in place.

**Cause.** Relative paths start at the folder of the file that names them, and the draft was parsed under its own name.

**Fix.** A draft from another folder is parsed under the name of the file that it is to replace.

**Test.** `tests/system/operations/test_draft_is_checked_in_the_wrong_folder.py`, which failed before.

**Cost.** Errors in such a draft name that file, with the draft's line numbers.

**A regression.** A model testing the fix found that errors then named the file in service, with the draft's line. The draft is now parsed as `(draft) NAME` in that file's folder. `test_the_error_names_the_draft` failed before.
