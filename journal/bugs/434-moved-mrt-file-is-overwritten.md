# A moved MRT file was made again under its name

**Found by.** A model testing the connectors and the operator's tools.

**How it showed.** The second `mv` to an archive overwrote the first file, and no record was counted as lost.

**Cause.** The name was chosen once for each period.

**Fix.** The thread that writes chooses the name when it creates a file, from the first record for it. If that second is no later than one it has used, it adds a serial number.

**Test.** `tests/system/connectors/test_moved_mrt_file_is_overwritten.py`.

**Cost.** None.

**Across processes.** A new process did not know the names of the last, and repeated one after a restart or an upgrade within the same second. Six quick upgrades with moves between them kept one record of six.
A process now takes the second in which it began as used. Its serial numbers in that second start at the microsecond of its start, so they are above its predecessor's. The last two tests of that file failed before.
So that a start's first file keeps the plain name, a daemon with `[mrt]` waits for that second to end, which costs half a second on average. An upgrade does not wait, and may get a suffix.
Creating each file only after its second would need no suffix, but would keep records from the disk for a second at each rotation. A clock that is set back between two processes is [743](743-clock-set-back-repeats-an-mrt-name.md).
