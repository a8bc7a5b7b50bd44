# Asking about routes outside catalogs

## The problem

ASK names a path by the number that catalogs give it. A route in an UPDATE has none, so its backup waited for a timer of 0.1 to 0.9 s, and a stay for 0.8 s.
A mesh is clean only when its last prefix is. With one prefix in 1,000 given 33 communities, which no catalog takes, four cuts in six took 1.1 s in place of 0.4.

## The options

| option | outcome |
| --- | --- |
| let a blame vouch for such routes, and skip their stays under any blame | An earlier prototype, with the same gain on that table. But a stay guards a mutual backup, and skipping it is a guess. Only its first half was kept |
| number the routes in UPDATEs too, by a record between them | Not built. One number could serve a whole chain of sessions, so a full table would need few questions. But it breaks up runs of alike UPDATEs and their shared encoding, and costs bytes all the time for a rare event |
| name the route by its AS path | Not built. The receiver would need an index from paths to offers |
| **name it by one of its prefixes** | Chosen. The receiver finds the route in its table, and nothing is stored or sent until there is a question |

A prefix names whatever route the receiver has now, so questions could follow a passing loop and wait for each other for 8 s. ASK_ROUTE therefore carries the route's distance from the origin, and is passed on only to a nearer route. A farther one means that the asker's is out of date, and that news goes ahead of the answer anyway.

An answer must not pass a held replacement. For routes by name, each hold notes that in advance. For the others that would take a record for each attribute set of a provider's table, so it is noted only once there is a question.
For the same reason a neighbor is asked about at most 1,024 such routes, and the rest keep the timer. Sending a table that large takes longer than the timer. The figure was not tuned.

**Two wrong guesses.** A path does not grow on every session: `remove_private_as` can keep it as long or shorten it. A question across such a session looked out of date, and was answered at once, unchecked. The receiver now compares the distance without those numbers.
And the 1,024 answers that a neighbor may be owed first included those about numbered paths, of which a partition has many more. Its loose routes were then vouched for unchecked too. The two kinds are now counted apart.

A blame used to travel only ahead of routes by name. It now also goes ahead of UPDATEs.

## What it gains

100 routers with 50,000 prefixes, `--link-delay 10`, and a carrier's cut, with seeds 1 to 6. Detection took 0.37 to 0.40 s in every run.

| seconds until clean | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| e0211dd8 | 0.50 | 1.17 | 1.06 | 1.12 | 1.08 | 0.55 |
| this change alone | 0.39 | 0.40 | 0.42 | 0.50 | 0.39 | 0.41 |

The gains of the blame and of the question were not measured apart. [The entry on losses](flooding-losses.md#a-crowded-mesh) has a crowded mesh.

## A capability of its own

A new version of the catalog capability would have turned catalogs off towards every older daemon. So new records are bits of a second capability.
A session that survives an upgrade keeps its old OPENs, and gains the features only when it next starts. An ASK_ROUTE that is open during an upgrade is answered without being asked on, since the saved state does not have its prefix.
The saved state names the features in use, so that a program without them refuses it and does not reset those sessions later.
