# With `send_backup`, one rule made packets loop for good

**Found by:** a model testing the core.

**How it showed:** Two borders sent each other backups, and one rule gave the primary's routes preference 200 at the secondary. Each prefix with a shorter path at the secondary looped between them.

**Cause:** A backup was sent like a route in use. The secondary's beat the primary's own route, which then went out as a backup at 200, and stayed preferred.

**Fix:** A backup never reads better than the installed route did when it came to us. If it would, its LOCAL_PREF is lowered, and if that is already 0, it is not sent.

**Test:** `tests/system/add_path/test_one_rule_makes_backups_loop.py`.

**Cost:** Such a backup is sent again when it becomes the best route. Rules that make both borders prefer each other can still loop, as the manual says.
