# With `send_backup`, a rule at a reflector made packets loop for good (mended in part)

**Found by:** a model testing the core.

**How it showed:** Two borders sent backups to their reflector, and got its paths by ADD-PATH. Its import rule gave the main border's routes preference 200. Where the other had the shorter AS path, they forwarded to each other.

**Cause:** [587](587-one-rule-makes-backups-loop.md) lowered only a router's own eBGP backup. The main border compared the reflected one with its own route as it was before the rule.

**Fix:** A reflected path is lowered in the same way for a neighbor that does not get the installed route from us. The others see both routes after our rules, and keep their ECMP.

**Test:** `tests/system/add_path/test_reflectors_rule_makes_backups_loop.py`.

**Cost:** That path is sent again when it becomes the best route. Nothing was measured.

**Still open:** The same loop needs no ADD-PATH if only one of two reflectors of a cluster has the rule. Each reflector then sends only its best route, and each router's choice is right for what it hears.
`test_two_reflectors_of_one_cluster` is marked. No code was tried. A reflector would have to know a backup from a route in use, and no UPDATE says which it is.
A reserved community could say so among Kestrels, but every backup would then be sent again in a failover.
