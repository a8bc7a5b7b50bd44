# An ADD-PATH neighbor's paths share one deadline (open)

**Found by:** a model reading the fix for [one deadline for all holders](new-one-deadline-for-all-holders.md).

**How it shows:** The kernel is stalled, and a better route waits for it. A customer holds two paths, which are lost 9 s apart. The second is withdrawn 3 s after its loss, where it could stay for 12. It is withdrawn early, and never late.

**Cause:** The last resort goes by the row's deadline, which is that of the route that was installed.

**What was built:** Each sender notes the prefixes that wait for the kernel while all their paths work. Bad news for one of those starts a deadline of its own, and the last path stays until then. [The patch](../experiments/deadlines-for-further-paths.patch) applies to f3767149, and the marked test passed with it.
The table has the seconds until two customers lost the second path, from one run each. That build also had an early form of the fixes for bugs 850 and 851.

| the second path | as it is | with the patch |
| --- | --- | --- |
| is withdrawn or replaced 9 s after the first, or its session closes then | 3.0 to 3.1 | 12.2 |
| is withdrawn after the first one's deadline | 0.1 | 12.2 |
| has a source that stops sending, 5 s after the first was lost | 9.0 | 12.2 |
| is withdrawn after 9 s, and one customer asks for a refresh | 3.1 | 12.2 |
| is withdrawn after 9 s, and a reload changes the export rules | 3.0 | 3.2 |

**Why it is still open:** The attempt failed only for the reload, which forgets those deadlines, as an upgrade does. But the fixes for the worse bugs [850](850-spare-stands-in-for-a-customers-route.md) and [851](851-add-path-neighbor-loses-its-only-path.md) rewrote the same function, and the patch was not carried over to them.
It has not run in the simulator, and a fault in it would turn an early withdrawal into a late one. Its cost was not measured.

**Test:** `test_a_further_path_has_a_deadline_of_its_own` in `tests/system/deadlines/test_early_last_resort.py`, which is marked.
