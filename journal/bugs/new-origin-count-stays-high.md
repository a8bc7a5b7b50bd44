# A leak that was over reset the customer at a later reload

**Found by.** A lead from reading the code.

**How it showed.** A customer with `max_prefixes` sent 12,000 origins, and then as many paths of one. A reload that removed the key
closed its session for having over 4,000 origins.

**Cause.** At 10,000 origins the tally forgot them, and counted paths instead for the rest of the session.

**Fix.** It keeps 200,000, over twice as many as the Internet has. Beyond that it still overflows, which bounds its memory. The
cost is then one reset, for a customer that made up so many origins.

**Test.** `tests/system/test_origin_limit.py`.

**Cost.** A hash table's update for each path of a customer that sends a whole table, and about 1 MB. The time was not measured.
