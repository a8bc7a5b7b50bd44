# Several `announce --file` at once killed the daemon

**Found by.** A model testing the released daemon under `RLIMIT_DATA`. The memory sweep met it too.

**How it showed.** Six files of 100,000 prefixes, sent together under a limit of 128 MiB, ended the daemon. Sent in turn, the last ones were refused.

**Cause.** Each file checked that its routes would fit, and reserved nothing. So all of them counted on the same room.

**Fix.** A file's room is [promised](../output-within-a-limit.md) from its check until its routes have entered. Announcements also stop a quarter of the way into the margin, and not halfway.

**Test.** `tests/system/stress/test_files_announced_together_kill_the_daemon.py`, which failed before.

**Cost.** Announcements get a 32nd of the limit less.

`withdraw --file` could still be refused, which is [602](602-large-withdrawal-is-refused.md).
