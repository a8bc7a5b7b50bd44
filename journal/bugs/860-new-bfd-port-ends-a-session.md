# A new `router.bfd_port` ended a session with another Kestrel

**Found by:** a model testing the operator's tools. c543695c has it too.

**How it showed:** `plan` said that nothing would change. After the reload, a Kestrel with `bfd = true` ended the session.

**Cause:** BFD was carried on at its old port only for other makes, since a Kestrel accepts AdminDown. But a move of our own port sends no AdminDown, and the neighbor's packets just stop arriving.
The project's test skipped that reload for a Kestrel.

**Fix:** While BGP and BFD are both up, our port stays where it is, whatever the neighbor's make. A Kestrel that is given the new port stops BFD to the old one, and we then move.

That alone was a regression, which a model testing the fix found. A second neighbor now kept the old port open, so the first one's repeated AdminDown reached its moved session.
A session therefore takes packets only at its own port.

**Test:** `test_bfd_changes.py` no longer skips the reload, and `test_kestrels_agree_on_a_new_port` changes both ends in either order, with one or two neighbors. Each half of the fix has cases that failed without it.

**Cost:** The old port stays open until then. Nothing was measured.

**The move to 4784** still ended the session if there was a second neighbor. The default listens at 3784 and 4784 alike, so the old session's repeated AdminDown reached the moved one.
Now a session that has heard its neighbor ignores an AdminDown that names it but comes from another of the neighbor's discriminators.
`test_move_to_the_multihop_port.py` failed without that, and passed 20 runs of 20 with it, all at once on three cores.
Its control had once lost BFD to silence in 2 runs of 20, both within the same 0.2 s. That did not recur, and we still take it for a stall of the host.
