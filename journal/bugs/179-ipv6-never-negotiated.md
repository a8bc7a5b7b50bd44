# With `[fib]`, IPv6 never came up on a session that opened before its link had addresses

**Found by:** a model testing sessions, links and BFD.

**How it showed:** Two Kestrels whose link got IPv6 addresses later exchanged no IPv6 route, ever. An address that came during
the opening had the same effect. Where only one end had lacked an address, the session was reset (bug 42).

**Cause:** An end without an address left IPv6 out of its OPEN, and reset the session when one came, but only if the other end had
offered IPv6. And changes of the host reached only established sessions.

**Fix:** A session offers all its `families`, and sends IPv6 routes from when it has a next hop. Its link and addresses are looked
up again as it is established.

**Test:** `tests/system/sessions/test_ipv6_never_negotiated.py`.

**Cost:** A neighbor that has IPv6 turned on may now send its IPv6 routes over such a link, and they count towards `max_prefixes`.
