# Many reflectors that are each other's clients hunt dead routes without ADD-PATH too

**Found by:** a model trying variants of [the fix for ADD-PATH](new-mutual-clients-hunt-dead-paths.md), which leaves other sessions as they were.

**How it showed:** 24 such reflectors on four cores lost the three providers of 50,000 prefixes. After 118 s they still had four fifths of the routes, which breaks promise 3.
Twelve take about 10 s, and 20 with 20,000 prefixes took 31 s.

**Cause:** Each dead exit is tried with ever longer cluster lists. Clients get each backup at once, so a dead route is replaced and not withdrawn.

**Attempts:** Both count a client's growing CLUSTER_LIST as [a hunt](../hunting.md). Each ran once. The last column is for ten reflectors and 5,000 prefixes, when the better of two exits withdraws.

| | until all 24 were clean | withdrawals to eBGP customers, though a backup worked |
| --- | --- | --- |
| no change | over 118 s | none |
| a hunt from the third growth | 46 s | 1,315 |
| that, unless some offer has been reflected at most once | 65 s | none |

The first takes working routes, and the second is too slow, so **the bug is open**. [The patch](../experiments/hunts-among-reflectors.patch) has the second.
Withholding ghosts from plain clients was not built. Such a client gets no other exit in a ghost's place.

**Test:** `test_many_mutual_clients_without_add_path`, with `--full-size`. It is marked as a race, since its time depends on the processor.
