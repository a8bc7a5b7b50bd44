# A mistyped interface failed in silence

**Found by:** a model trying Kestrel as an operator would.

**Cause:** Nothing is tried on an unnumbered link that does not exist, so nothing failed.

**Fix:** `--check`, a start and a reload warn of each interface that the host lacks, and `show neighbors` gives it as the error. It is no error in the file, since a link may come later, and a file may be checked on another host.

**Test:** `tests/system/operations/test_absent_interface.py`.
