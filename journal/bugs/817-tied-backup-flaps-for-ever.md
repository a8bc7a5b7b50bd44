# A backup that tied with a reflected route flapped for ever

**Found by:** a model testing the fix of [642](642-reflectors-rule-makes-backups-loop.md). It flaps at f3767149 too.

**How it showed:** A router and a reflector sent each other backups, and a rule at the router preferred the reflector's routes. The router's own route tied with that of the reflector's client, and a customer got 10,000 UPDATEs a second.

**Cause:** A backup that ties is not lowered, since a border keeps its own route in a tie. But the reflector holds both by iBGP, takes the router's backup, and sends its own longer one. The router lowers its backup behind that, so the reflector returns to its client's route.

**Fix:** A backup that ties with a reflected route is lowered too.

**Test:** `tests/system/add_path/test_tied_backup_flaps_for_ever.py`, which failed before.

**Cost:** Such a backup is sent again when it becomes the best route. Nothing was measured.
