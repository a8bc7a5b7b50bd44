# A restart after the clock was set back repeated MRT names

**Found by.** A model reading the fix of [434](434-moved-mrt-file-is-overwritten.md). It was not reproduced with a real clock.

**How it would show.** The new process makes files for seconds that have had one. Moving them to an archive overwrites the earlier files.

**Cause.** Only the process remembered the latest name.

**Fix.** An extended attribute of the folder remembers it too. A file for that would be swept into the archive with the others, and the folder's own time is reset by each move.

**Test.** `test_a_restart_after_the_clock_was_set_back` in `tests/system/connectors/test_moved_mrt_file_is_overwritten.py`, which failed before. It moves the attribute, and not the clock.

**Cost.** After a clock that was far ahead, names keep their suffix until the attribute is removed.

**What remains.** A file system without such attributes is as before. That is also why a start still waits for its second to end: the wait is what keeps the first name plain there.
The serial number starts again once the clock has caught up. So a clock that is set back twice could repeat a name, if the same second got the same number both times. That is from reading.
