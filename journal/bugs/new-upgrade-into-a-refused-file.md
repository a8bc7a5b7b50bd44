# An upgrade stopped the router if the new daemon refused its file

**Found by.** A lead from reading the code.

**How it showed.** The old daemon was stopped, the new one failed each second, and `dpkg` left the package unconfigured.

**Cause.** `postinst` restarted without a check.

**Fix.** It checks the file as the service's user, and otherwise says why and leaves the old daemon running.

**Test.** It needs systemd and root, so only [the run in a virtual machine](../installation.md) shows it.

**Cost.** None measured.
