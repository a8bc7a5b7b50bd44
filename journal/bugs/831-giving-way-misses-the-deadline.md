# Beside busy programs, giving way keeps withdrawn routes past the deadline (open)

**Found by:** a model testing the fix of [bug 720](720-failovers-starve-behind-other-work.md), which made it likelier.

**How it shows:** A daemon shares a core with 28 busy programs, and a peer withdraws 300,000 routes that have a backup. Seven customers kept them for 15.8 to 16.6 s in four runs, which breaks promise 2.
c543695c took 5.2 and 5.6 s. 0b9a948f took 10.0 to 11.7 s in four runs, and about 16 s in two.

**Cause:** After a large loss on an overloaded host, replacements pause for up to 10 s unless a link of our own has failed. Other programs do not give way in return, and the 4 s that remain do not make up for the pauses.

**Attempts:** Each ran three times on a busy machine, where the unchanged daemon was a little quicker than above.

| pauses | seconds until the routes had gone |
| --- | --- |
| for 10 s, as they are | 13.4, **14.3** and 12.5 |
| for 5 s | 12.5, 9.4 and 12.6 |
| none | 11.0, 11.3 and 10.9 |

Neither change was kept. Both gain only about 2 s here, and both take back what [the crowded meshes](../giving-way.md) rely on. Without giving way, those kept dead routes for up to 41 s, and with 10 s they have no slack. They were not run with 5 s.
A last resort for routes that their source has withdrawn was not built. On a crowded host it would take working backups from every later hop.

**Test:** `tests/system/deadlines/test_giving_way_misses_the_deadline.py`, with `--full-size`. It is marked as a race, since its time depends on the processor.
