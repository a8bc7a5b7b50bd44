# A neighbor's `bfd_port = 4784` ended its session

**Found by:** a model testing the operator's tools. c543695c has it too.

**How it showed:** `plan` said that nothing would change. After the reload, a session between two Kestrels with `bfd = true` ended.

**Cause:** The reload ends one BFD session and begins another, and the neighbor takes both for the same one, since it listens at both ports.
The old session's repeated AdminDown felled the new one, as in [860](860-new-bfd-port-ends-a-session.md). With that mended, the way back still failed:
the neighbor reads port 3784 first, so it saw the new session's Down before the old one's AdminDown, and took that for a failure.

**Fix:** A session that is up ignores the opening packet of a session of the other kind, single-hop or multihop. The fix is in the neighbor, so one that runs c543695c still resets.

**Test:** `test_neighbors_bfd_port_ends_the_session.py`, which failed without the fix, and `ASessionAtTheOtherPortMayOvertakeTheFarewell`.

**Cost:** BFD may come up a second later after such a move, when the ignored packet is repeated. Nothing was measured.
