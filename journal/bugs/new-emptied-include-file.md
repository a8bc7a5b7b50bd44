# An emptied include file removed every neighbor without a word

**Found by.** A model playing an operator's mistakes.

**How it showed.** A script that generates the neighbors failed after truncating its file. The next reload succeeded, and closed every session.

**Cause.** Only prefix lists were checked for having become empty.

**Fix.** A reload is refused if an included file had definitions and now has none, unless it is forced. A file that was empty all along passes,
and so does deleting a file that a pattern names, which is the usual way to remove a neighbor. A file that is cut short between two neighbors cannot be told from an edit.

**Test.** `test_emptying_an_included_file_needs_force_but_deleting_it_does_not` in `tests/system/test_reload.py`.

**Cost.** None measured.
