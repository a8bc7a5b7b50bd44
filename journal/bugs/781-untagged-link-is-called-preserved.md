# A link that was renamed, or freed of `install`, was awaited after it went down

**Found by.** A model trying to break the fixes of [502](502-partly-emptied-kernel.md) and [780](780-install-removed-in-a-restart.md), which caused it.

**How it showed.** The link bounced during a graceful restart, and 16 s later a customer still had a route that the kernel had lost.

**Cause.** A link was tagged only when it got a new gateway. A rename changes the tag that it needs, and `install` removes all tags.

**Fix.** After each reload and each change of the host, every link that has had a gateway in this run gets the tag that it lacks.

**Test.** `tests/system/restarts/test_untagged_link_is_called_preserved.py`.

**Cost.** The routing thread writes such a tag itself, and so may wait for Linux's routing lock. That was not measured.
By the code, a stop just after a reload has removed `install`, before the kernel has any route of some link, makes that link pass for a lost one.
A link that is renamed while the daemon is stopped is still awaited, which it was not while tags went by the index.
