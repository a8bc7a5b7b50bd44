# `announce` was refused just after a reload had unlisted the prefix

**Found by.** A model testing reloads.

**How it showed.** After a `reload` that emptied a long `originate_file`, `announce` answered "the file originates".

**Cause.** `reload` returns before the table has followed the new list, and the command asked the table.

**Fix.** During that walk it refuses only what the latest list has too. The walk then hands the prefix over to the live route.

**Test.** `test_a_prefix_can_be_announced_as_soon_as_a_reload_has_unlisted_it`, in `tests/system/test_origination.py`, failed before.

**Cost.** One search of the list, for a command during a walk that names a listed prefix.
