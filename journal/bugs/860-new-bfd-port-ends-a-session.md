# A new `router.bfd_port` ended a session with another Kestrel

**Found by:** a model testing the operator's tools. c543695c has it too.

**How it showed:** `plan` said that nothing would change. After the reload, a Kestrel with `bfd = true` ended the session.

**Cause:** BFD was carried on at its old port only for other makes, since a Kestrel accepts AdminDown. But a move of our own port sends no AdminDown, and the neighbor's packets just stop arriving.
The project's test skipped that reload for a Kestrel.

**Fix:** While BGP and BFD are both up, our port stays where it is, whatever the neighbor's make. A Kestrel that is given the new port stops BFD to the old one, and we then move.

**Test:** `test_bfd_changes.py` no longer skips the reload, and `test_two_kestrels_agree_on_a_new_port` changes both ends in either order. Both failed before.

**Cost:** The old port stays open until then. Nothing was measured.
