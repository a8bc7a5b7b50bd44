# Two reflectors counted each other's preference down for ever

**Found by:** a model testing the fix of [642](642-reflectors-rule-makes-backups-loop.md), which caused it.

**How it showed:** Two reflectors were each other's ADD-PATH clients, and each had a rule that preferred the other's routes. They exchanged 10,000 UPDATEs a second for one prefix, and a customer got 200.

**Cause:** Each sent its spare one below the route in use, which was the other's spare. At 0 the spare was withdrawn, and the count began again.

**Fix:** A reflected spare is never withdrawn for its preference ([811](811-backup-kept-from-a-cut-border.md)), so the count ends at 0 and stays there.

**Failed attempt:** At first a reflected spare was lowered only behind a route that came straight from its border, and otherwise left to the spare's own border. That needs no count at all.
But a model testing it gave the upper of two reflectors a rule for each border. The rule overwrote the border's lowering, so all packets left by the spare, or looped, in 8 of 8 cases.

**Test:** `tests/system/add_path/test_reflectors_count_down.py`, and `test_an_upper_reflector_ranks_both_borders` for the failed attempt.

**Cost:** Under such rules each prefix takes about as many UPDATEs as its preference before it rests. That was not run with a large table.
By the code, two borders whose rules each prefer the other's routes can still count down without end. The manual warns of such rules, since they make packets loop in any case.
