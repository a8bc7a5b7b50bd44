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
[The patch](../experiments/paths-that-come-round.patch) is kept.

## The fix

The first fix guessed from the topology what was dead. This one needs evidence. A path that a client has reflected is a *ghost* if its ORIGINATOR_ID or CLUSTER_LIST names a router
that has just withdrawn or replaced that very prefix on its own session with us (`ghosts.hpp`). The end of a session is no evidence.

A ghost is still installed, and goes to every neighbor but the ADD-PATH clients that reflect routes to us themselves. Those get the next exit in its place. Three rules keep that from costing a working route:

- A client that holds a path from the ghost's source is kept up to date with it.
- A client that holds a path from us, is due no other and offers us none, gets the ghost in place of a withdrawal.
- The evidence is forgotten, and a ghost that outlasts it is sent like any path.

| step, one run each on four cores that compilers shared | prefixes | until all were clean | CPU-seconds for the loss |
| --- | --- | --- | --- |
| ghosts, with evidence that lasts 4 to 8 s | 10,000 | under 10 s | 30 |
| the same | 50,000 | over 60 s | |
| ghosts, and copies that the client may not have, are left out before the choice | 20,000 | under 10 s | 30 |
| the same | 50,000 | 50 s | 190 |
| **and the evidence is kept while output lacks processor time** | 50,000 | 17 s | 60 |

Each refused copy had started the choice among equal paths again. At 50,000 prefixes the evidence then expired before the router had passed on its own news, and the hunt began anew.
Announcing those prefixes takes 100 CPU-seconds, since each of some 30 offers makes a router look again for each of 11 clients.

**Why a timer:** A router may withdraw a route from us alone and go on giving it to others. Its copies then work for ever, and no message tells them from ghosts.
Evidence lasts 4 to 8 s, and at most 40 s under overload. An upgrade forgets it, and none is kept while memory is short.

**Cost:** In that case, or when a border drains only its session with us, such a client that has another route gets the copy 4 to 8 s late. The evidence takes about 20 bytes for each neighbor and page of prefixes. Neither was measured.

**Two faults of the first version**, both found by a model testing it:

- Any reflected path could be a ghost, for any ADD-PATH client. Draining a border's session with one of two reflectors then left a client with the drained path alone for 7.8 s. Only paths between reflecting clients can close a circle, so only those count now.
- A ghost was not looked at again if a sent path had its next hop and rank, so it could be withheld for good. That exception is gone.

With 20,000 prefixes, the loss of one exit took under 7 s and the death of three reflectors under 8 s. Larger meshes [hunt without ADD-PATH too](704-plain-mutual-clients-hunt.md).

**Tests:** `test_mutual_clients_hunt_dead_paths.py`, with `--full-size`, and `test_a_ghost_is_withheld_until_it_has_lasted`. Both failed before.
`test_routes_with_a_backup_stay_behind_mutual_reflectors` has the two cases that undid the first fix.
