# Two reflectors counted each other's preference down for ever

**Found by:** a model testing the fix of [642](642-reflectors-rule-makes-backups-loop.md), which caused it.

**How it showed:** Two reflectors were each other's ADD-PATH clients, and each had a rule that preferred the other's routes. They exchanged 10,000 UPDATEs a second for one prefix, and a customer got 200.

**Cause:** Each sent its spare one below the route in use, which was the other's spare. At 0 the spare was withdrawn, and the count began again.

**Fix:** A reflected spare is lowered only behind a route that came straight from its border. Behind a reflected route, the spare's own border now lowers it.

**Test:** `tests/system/add_path/test_reflectors_count_down.py`. `test_a_rule_in_a_hierarchy_of_reflectors` guards the case that has moved to the border.

**Cost:** With a rule in a hierarchy of reflectors, a backup from another make is no longer lowered, as at 0b9a948f.
By the code, two borders whose rules each prefer the other's routes can still count down. The manual warns of such rules, since they make packets loop in any case.
