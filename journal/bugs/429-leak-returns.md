# A neighbor that was closed at a limit leaked again

**Found by:** a model testing the release.

**How it showed:** Its next session leaked up to the limit if its range had forgotten it, if its table paused for 2 to 4 s, or if it had been closed for memory.

**Cause:** The quarantine lived in the neighbor's object, was imposed by one of the callers that close a session, and took 2 s without growth for the end of a table.

**Fix:** Any session that we end for a limit imposes it. A range keeps the `Penalty` of each caller that it drops, by address. An End-of-RIB ends the quarantine. Without one, the table must stand still for 30 s on a link that is not suspect, or for the hold time, up to 50 s, if the neighbor has promised an End-of-RIB. Up to 256 more prefixes count as standing still, but at most a sixteenth of what came in the first 30 s, or 4 if that is more or an End-of-RIB is promised. Without those 4, a small mended table that gained a prefix every 20 s stayed unused. With a plain 256, a steady leak of 5 prefixes a second left the quarantine. A unit test required exactly that of one prefix a second, so it now requires the routes 30 s after the last of them. A model that tested the first version, which had no upper bound and allowed 32, found mended tables unused after 65 s. A table that keeps growing faster still waits.

No invariant can replace that timer. BGP has no other sign that a table is whole, and promise 3 requires a mended table to be in use within 60 s. So a neighbor can still leak up to its limit if it pauses for longer, slows to a trickle, or sends an End-of-RIB early. Until the leak goes on, its messages are exactly those of a mended neighbor, so no rule can tell the two apart. Remembering the leaked prefixes would not help, since the lawful ones are among them. `test_a_table_that_seems_whole` shows that, and is marked.

**Test:** `tests/system/routes/test_leak_returns_after_quarantine.py` and `test_leak_returns_in_spite_of_quarantine.py`.

**Cost:** After a limit, the routes of a neighbor that sends no End-of-RIB come into use after 30 s in place of 2 to 4.
