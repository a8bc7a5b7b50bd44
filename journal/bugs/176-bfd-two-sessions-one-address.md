# Two sessions with one neighbor address reset each other by BFD

**Found by:** a model testing sessions, links and BFD.

**How it showed:** Two neighbors that differed only in `local_address`, with `bfd = true`, had 12 sessions in 30 s.

**Cause:** A BFD session was known by the neighbor's end alone. So the two shared one, and the Down packets of the neighbor's other
session knocked it down.

**Fix:** A configured `local_address` is part of a session's identity, and a packet without our discriminator is matched by both of
its addresses (RFC 5883 §4.1).

**Test:** `tests/system/sessions/test_bfd_two_sessions_one_address.py`.

**Cost:** None.
