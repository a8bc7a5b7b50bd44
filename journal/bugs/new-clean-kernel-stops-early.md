# `--clean-kernel` stopped at a table that was in use

**Found by.** A lead from reading the code.

**How it showed.** If the file named a running daemon's table, a crashed one's routes stayed in another.

**Cause.** The first error ended the program.

**Fix.** Each place is tried. The exit status is still 1.

**Test.** `tests/system/operations/test_crash_after_edit_keeps_kernel_routes.py`.

**Cost.** None measured.
