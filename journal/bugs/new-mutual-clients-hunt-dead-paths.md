# Reflectors that are each other's ADD-PATH clients hunt dead routes

**Found by:** a model testing the core.

**How it showed:** Twelve of them, on three shared cores, still held nearly all of 50,000 dead prefixes after 60 s. Without ADD-PATH they needed 10 s.

**Cause:** Each dead exit is tried with ever longer cluster lists, and a dead path is always replaced and never withdrawn.

**A fix that was undone:** A client's route that arrives by way of another client has *come round*. It is never sent as a spare path. If it is installed and its originator offers us nothing, the old path is withdrawn first, and it waits among the new prefixes.
A single reflection that makes up for a lost session with the originator does not count.

| attempt, one run each on four busy cores | until all were clean |
| --- | --- |
| count a growing cluster list as [a hunt](../hunting.md) | over 60 s, probably since a hold ends long before a lap over the table does |
| split horizon for each exit | over 60 s |
| only withdraw first | 49 s |
| only send no such spare | over 60 s |
| both, but only after two reflections | over 60 s |
| **both** | 23 s |

**Cost:** Where a client gives a route to only one of two mutual reflectors, the other does not pass it on as a spare, and withdraws it for a moment at each change.

**Why it was undone:** A model testing it found that two mutual reflectors then withdrew routes that had a backup, when an exit withdrew or lost one of its sessions.
So the bug is open. [The patch](../experiments/paths-that-come-round.patch) is kept. The rule needs a session with the originator, so it does less in a partial mesh. That was not measured, and neither were larger tables.

**Test:** `tests/system/add_path/test_mutual_clients_hunt_dead_paths.py`, with `--full-size`. It stays marked as a race, since its time depends on the processor.
