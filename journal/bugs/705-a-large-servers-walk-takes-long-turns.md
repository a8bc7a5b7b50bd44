# A large route server's walk took long turns

**Found by:** the unit test of [bug 444](444-large-server-drains-no-client.md).

**How it showed:** At a stop with 330 clients whose rules read each prefix, one turn called the rules 2.9 million times. The tests' bound for a turn is one million. No missed deadline was seen from it.

**Cause:** The least step of `Rib::revise` was 64 rows, and each is compared for every client. A reload takes the same steps.

**Fix:** A step has about 2,048 comparisons of a row for a neighbor, so routers with up to 32 neighbors keep their steps. The rest of the 64 rows stay outdated, and come first in the next step, so changes that keep coming cannot starve them.
The number only sizes a step, as its like do in the other walks. The slice still ends by its counted effort.

**Attempts that failed:** The bound was first raised for this test, and a model reading the changed checks rejected that. Dividing the 64 rows by the number of banks still left turns of 1.1 million calls.

**Test:** `LargeServer.TellsThemInShortTurns`, which was disabled since it failed.

**Cost:** None showed in a stop with 600 clients that each have a rule, and 120,000 prefixes. These are CPU-seconds, from two runs each on a busy machine:

| prefixes in a set | before | after |
| --- | --- | --- |
| 1 | 4.2 and 3.4 | 3.4 and 3.2 |
| 4 | 0.94 and 1.2 | 1.1 and 1.1 |
| 50 | 0.33 and 0.44 | 0.42 and 0.48 |

While other work fills a large server's turns, a walk with costly rules gets less of each than before. That was not measured.
