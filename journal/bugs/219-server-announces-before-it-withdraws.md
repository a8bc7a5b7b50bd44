# A route server sent a member's new prefixes before its withdrawals

**Found by:** a model testing the core. e131e18 has it too.

**How it showed:** A member withdrew 900 prefixes and announced 900 others. A client with a limit of 1,300 held 1,800 and closed the session.

**Cause:** There were two.

1. Withdrawals of 256 bytes or more went into the messages that clients share, which followed a client's own. A client with a rule of its own, or the only one with its capabilities, had its announcements among its own.
2. With two other offers left, a prefix counted as a replacement for every client. That a client could have neither was found only when the round was written. Only clients with filters were vetted first.

**Fix:** Shared withdrawals have a section of their own, which goes first. Every client that is owed new routes is vetted.

**Test:** `tests/system/operations/test_server_swap_order.py`. The large case passed before too.

**Cost:** While a client is owed both replacements and new routes, its choice is made twice.
