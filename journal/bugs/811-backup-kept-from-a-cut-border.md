# A reflector kept a backup from the border whose link was cut

**Found by:** a model testing the fix of [642](642-reflectors-rule-makes-backups-loop.md), which caused it.

**How it showed:** A reflector's rule preferred the main border, whose provider fell silent. A backup that appeared then was unused for 6.9 s in place of 0.2, and a customer got a withdrawal first.

**Cause:** A border sends a route over a suspect link with LOCAL_PREF 0. The backup had to go below that, and so was not sent.

**Fix:** A reflected spare goes no lower than 0, and is sent. A border prefers any route to one over a suspect link.

**Test:** `tests/system/add_path/test_backup_is_kept_from_a_cut_border.py`.

**Cost:** If a border's own rule gives a route preference 0 and the reflector's raises it, a shorter backup can make a loop, as at 0b9a948f. Those rules contradict each other, which is the open case of 642.
