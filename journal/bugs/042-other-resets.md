# Other resets of healthy sessions

**Found by:** earlier tests with BIRD 2.0.12 and FRR 8.4.4. The manual listed them.

| case | cause | outcome |
| --- | --- | --- |
| a reload stops BFD, or changes a port | both makes end BGP at an AdminDown, against RFC 5882 §4.2 | fixed. While another make's BFD is up, it goes on as before, until it or the BGP session ends |
| with `[fib]`, an IPv6 address comes late | IPv6 had been left out of the OPEN | fixed, with [179](179-ipv6-never-negotiated.md) |
| FRR's first session with `bfd = true` | FRR makes its BFD session anew as BGP comes up, and ends BGP if the old one was up. It showed in 2 starts of 8 | fixed where BGP comes up within 4 s of FRR's first BFD packet, since those go unanswered for that long. Waiting for ever would deadlock with a neighbor that wants BFD first |
| an FRR that runs as our own user takes BFD's port | Linux lets sockets of one user share a port | not tried. The packaged unit has a user of its own |
| the first route-server client resets sessions that use catalogs | a server finds second choices only among loose offers | fixed. Since [54](054-server-after-catalogs.md) a client's offer spills its entry into a row, so an established session can keep its catalogs. One that is still opening starts again |

**Test:** In `tests/system/test_bfd_changes.py`, `test_no_reload_that_stops_or_moves_bfd_ends_a_session` and
`test_the_first_session_with_frr_holds_if_its_bfd_is_there_sooner`. `tests/system/sessions/test_first_client_resets_catalogs.py` has the last
case, and compares the clients' tables with those of a server without catalogs. The simulator's servers use none.

**Cost:** After such a reload, the old BFD port stays in use until the session ends. With `bfd = true`, a neighbor that wants BFD
before BGP gets it 4 s later.

**FRR, if BGP comes up later:** After 7 s the first session is reset, and a test checks that the second holds. Until its OPEN comes, an FRR whose TCP does not get through looks like a neighbor that will
open BGP only once BFD is up. One needs BFD withheld and the other needs it answered, so any length of the wait fails one of them.
