# A reload that did not fit aborted the daemon, if a list of origins was JSON

**Found by.** A model trying to break the fix of bug 264.

**How it showed.** With 30 files from `bgpq4 -j -t` and about 20 MiB left, `reload` and `plan` ended in SIGABRT.

**Cause.** That of [264](264-refused-answer-aborts.md): the file was read into a document, whose destructor allocates.

**Fix.** It is read event by event, as prefix lists are. No other file of the daemon's is JSON.

**Test.** `test_lists_of_origins`, in `tests/system/stress/test_refused_reload_aborts.py`. It failed before.

**Cost.** None. If a file has one name twice, both lists now count, as with prefixes.
