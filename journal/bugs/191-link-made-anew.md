# A session stayed tied to a deleted link

**Found by.** A model testing the kernel's table.

**How it showed.** A link was deleted and made anew under its name while the daemon was paused. Link-local next hops no longer
resolved, and a lost carrier went unnoticed.

**Cause.** Before it ends a session, the daemon asks the driver whether the carrier is back. It asked by name, and so heard of the
new link.

**Fix.** It asks by index, so the session ends with its link.

**Test.** `tests/system/kernel/test_link_made_anew.py`.

**Cost.** None.
